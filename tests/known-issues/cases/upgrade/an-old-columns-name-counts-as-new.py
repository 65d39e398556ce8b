"""The previous release drops a published column, and this one adds it again with a default. That should pause the table.
CONTROL=1 drops it after the upgrade."""
import time

from _releases import CONTROL, NEW, OldCluster
from harness import must, verdict

DROP = "ALTER TABLE t DROP tax"
with OldCluster(1, start=["--partitions", 2]) as cluster:
    must(cluster.connect(), "CREATE TABLE t (at timestamptz PRIMARY KEY, tax int)", "CREATE PUBLICATION p FOR TABLE t",
         "SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "INSERT INTO t VALUES (now(), 1)", "SELECT" if CONTROL else DROP)
    cluster.all_at_once()
    cluster.by(NEW, "finalize")
    must(client := cluster.connect(), DROP if CONTROL else "SELECT", "SELECT shardline_resume_expiry('t')")
    must(client, "ALTER TABLE t ADD tax int DEFAULT 5", "ALTER TABLE t SET (ttl_expiration_expression = 'at')")
    time.sleep(5)
    why = must(client, "SELECT FROM shardline_expiry WHERE error LIKE '%is paused%'")
verdict(not why and "the table is not paused, though its consumer is sent another value")
