"""The previous release renames and drops a slot's publication. Another publication's rows should still expire.
CONTROL=1 drops it under its own name."""
import time

from _releases import CONTROL, NEW, OldCluster
from harness import must, verdict

with OldCluster(1, start=["--partitions", 2]) as cluster:
    must(cluster.connect(), "CREATE TABLE t (at timestamptz PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t",
         "CREATE PUBLICATION q", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    reader = cluster.connect(replication="database")
    reader.send(b"Q", b"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'q')\0")
    reader.receive()
    steps = ["DROP PUBLICATION q"] if CONTROL else ["ALTER PUBLICATION q RENAME TO r", "DROP PUBLICATION r"]
    must(cluster.connect(), *steps)
    cluster.all_at_once()
    cluster.by(NEW, "finalize")
    client = cluster.connect()
    must(client, "INSERT INTO t VALUES (now())", "SELECT shardline_resume_expiry('t')")
    for _ in range(6):
        must(client, "ALTER TABLE t SET (ttl_expiration_expression = 'at')")
        time.sleep(2)
    rows = must(client, "TABLE t")
verdict(bool(rows) and "a row waits for a slot that is sent nothing")
