"""One transaction takes a table out of its publication, writes to it and puts it back. No slot is sent
that row, so it should not expire. CONTROL=1 commits each step."""
import os
import time

from harness import Cluster, must, verdict

STEPS = ["ALTER PUBLICATION p DROP TABLE t", "INSERT INTO t VALUES (now())", "ALTER PUBLICATION p ADD TABLE t"]

with Cluster(1, start=["--partitions", 2]) as cluster:
    client = cluster.connect()
    must(client, "CREATE TABLE t (at timestamptz PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t",
         "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    must(client, *(STEPS if os.environ.get("CONTROL") else ["BEGIN", *STEPS, "COMMIT"]))
    for _ in range(8):
        must(client, "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())",
             "ALTER TABLE t SET (ttl_expiration_expression = 'at')")
        time.sleep(2)
    rows = must(client, "TABLE t")
verdict(not rows and "a row that no slot was sent has expired")
