"""The subscriber skips its backlog with pg_replication_origin_advance. CONTROL=1 advances the slot instead, which pauses."""
import os
import time

from _subscriber import OPTIONS, disable, subscribe
from harness import Cluster, Postgres, must, verdict

with Cluster(3, flags=["--cores", 1]) as cluster, Postgres() as postgres:
    here, archive = cluster.connect(), postgres.connect()
    must(here, "CREATE TABLE fares (id int PRIMARY KEY, at timestamptz, amount int) WITH (ttl_expiration_expression = 'at')")
    must(here, f"CREATE PUBLICATION p FOR TABLE fares {OPTIONS}")
    must(archive, "CREATE TABLE fares (id int PRIMARY KEY, at timestamptz, amount int)")
    subscribe(archive, cluster)
    disable(archive)
    must(here, "INSERT INTO fares SELECT i, now() + '10 s', 250 FROM generate_series(1, 100) i")
    lsn = must(here, "SELECT pg_current_wal_lsn()")[0][0]
    if os.environ.get("CONTROL"):
        must(here, f"SELECT pg_replication_slot_advance('s', '{lsn}')")
    else:
        must(archive, f"SELECT pg_replication_origin_advance('pg_' || oid, '{lsn}') FROM pg_subscription")
    must(archive, "ALTER SUBSCRIPTION s ENABLE")
    wanted = "amount = 250"
    time.sleep(55)
    sent, left = (must(it, f"SELECT count(*) FROM fares WHERE {wanted}")[0][0] for it in (archive, here))
verdict("100" not in (sent, left) and f"of 100 rows with {wanted}, the archive has {sent}, and Shardline {left}")
