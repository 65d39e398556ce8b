"""Making a subscription pauses the expiry of every published table.

An archive's subscription is dropped without its slot, and made again as PostgreSQL's manual describes, with
`connect = false`. It is enabled, and has yet to be refreshed. CONTROL=1 lets CREATE SUBSCRIPTION connect.
"""

import os
import time

from harness import Cluster, Postgres, must, verdict

COLUMNS = "(id int PRIMARY KEY, at timestamptz)"
OPTIONS = "create_slot = false, copy_data = false" if os.environ.get("CONTROL") else "connect = false"
with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster, Postgres() as postgres:
    here, archive = cluster.connect(), postgres.connect()
    subscribe = f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={cluster.port} user=shardline' PUBLICATION p"
    must(
        here,
        f"CREATE TABLE fares {COLUMNS} WITH (ttl_expiration_expression = 'at')",
        "CREATE PUBLICATION p FOR TABLE fares WITH (publish_expiry = false)",
    )
    must(archive, f"CREATE TABLE fares {COLUMNS}", f"{subscribe} WITH (copy_data = false)")
    must(here, "INSERT INTO fares VALUES (0, NULL)")
    until = time.time() + 30
    while not must(archive, "SELECT FROM fares"):
        assert time.time() < until, "the subscription does not follow"
        time.sleep(0.2)
    must(here, "SELECT shardline_resume_expiry('fares')")
    must(
        archive,
        "ALTER SUBSCRIPTION s DISABLE",
        "ALTER SUBSCRIPTION s SET (slot_name = NONE)",
        "DROP SUBSCRIPTION s",
        f"{subscribe} WITH ({OPTIONS})",
        "ALTER SUBSCRIPTION s ENABLE",
    )
    must(here, "INSERT INTO fares SELECT generate_series(1, 100), now()")
    until, query = time.time() + 55, "SELECT id FROM fares WHERE id > 0"
    while must(here, query) and time.time() < until:
        time.sleep(1)
    lost = 100 - len({*must(here, query), *must(archive, query)})
verdict(lost and f"{lost} of 100 rows are in neither database")
