"""A table is divided into two shares as in change-feed.md, and both go to one archive. One is behind at a TRUNCATE.
CONTROL=1 deletes the rows instead."""

import os
import time

from harness import Cluster, Postgres, must, verdict

TABLE = "CREATE TABLE entries (rider_id int PRIMARY KEY)"

with Cluster(3) as cluster, Postgres() as postgres:
    here, archive = cluster.connect(), postgres.connect()

    def wait_for(connection, query):
        until = time.time() + 30
        while not must(connection, query):
            assert time.time() < until, query
            time.sleep(0.2)

    def catch_up(share):
        ((position,),) = must(here, "SELECT pg_current_wal_lsn()")
        wait_for(here, f"SELECT FROM pg_replication_slots WHERE slot_name = 's{share}' AND confirmed_flush_lsn >= '{position}'")

    must(
        here,
        TABLE,
        "INSERT INTO entries SELECT generate_series(1, 100)",
        *(f"CREATE PUBLICATION entries_{share} FOR TABLE entries WHERE (shardline_share(rider_id, 2) = {share})" for share in (0, 1)),
    )
    must(
        archive,
        TABLE,
        "ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'",
        "SELECT pg_reload_conf()",
        *(
            f"CREATE SUBSCRIPTION s{share} CONNECTION 'host=127.0.0.1 port={cluster.port + share} user=shardline' PUBLICATION entries_{share}"
            for share in (0, 1)
        ),
    )
    wait_for(archive, "SELECT FROM pg_subscription_rel HAVING bool_and(srsubstate = 'r')")
    must(archive, "ALTER SUBSCRIPTION s1 DISABLE")
    wait_for(here, "SELECT FROM pg_replication_slots WHERE slot_name = 's1' AND NOT active")
    must(
        here,
        "DELETE FROM entries" if os.environ.get("CONTROL") else "TRUNCATE entries",
        "INSERT INTO entries SELECT generate_series(101, 200)",
    )
    catch_up(0)
    must(archive, "ALTER SUBSCRIPTION s1 ENABLE")
    catch_up(1)
    count = int(must(archive, "SELECT count(*) FROM entries")[0][0])
    verdict(count != 100 and f"both slots have acknowledged everything, and the archive has {count} of 100 rows")
