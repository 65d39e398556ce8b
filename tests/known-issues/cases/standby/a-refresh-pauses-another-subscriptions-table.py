"""Subscription s archives fares. Subscription z, which never reads fares, adds a publication that does not exist, and drops it again.
With CONTROL=1 the name is that of one which exists."""
import time

from _nodes import CONTROL
from _subscriber import FARES, OPTIONS, count, subscribe
from harness import Cluster, Postgres, must, verdict

with Cluster(3, flags=["--cores", 1]) as cluster, Postgres() as postgres:
    here, archive = cluster.connect(), postgres.connect()
    table, other = "CREATE TABLE fares (id int PRIMARY KEY, amount int, at timestamptz)", "CREATE TABLE other (id int PRIMARY KEY)"
    must(here, table + " WITH (ttl_expiration_expression = 'at')", other)
    must(here, f"CREATE PUBLICATION p FOR TABLE fares {OPTIONS}", "CREATE PUBLICATION q FOR TABLE other", "CREATE PUBLICATION r")
    must(archive, table, other, f"CREATE SUBSCRIPTION z CONNECTION 'host=127.0.0.1 port={cluster.port} user=shardline' PUBLICATION q")
    subscribe(archive, cluster)
    for verb in ("ADD", "DROP"):
        must(archive, f"ALTER SUBSCRIPTION z {verb} PUBLICATION {'r' if CONTROL else 'typo'}"), time.sleep(7)
    must(here, FARES, "INSERT INTO other VALUES (1)"), time.sleep(55)
    why = must(here, "SELECT DISTINCT error FROM shardline_expiry")
    verdict(count(here) and f"{count(here)} rows have not expired, though the archive has {count(archive)}: {why}")
