"""A row expires before its slot has been sent it, if its table has since left the publication."""
import time

from harness import Cluster, must, verdict

with Cluster(1, start=["--partitions", 2]) as cluster:
    connection = cluster.connect()
    must(connection, "CREATE TABLE t (at timestamptz PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t",
         "SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "INSERT INTO t VALUES (now())",
         "ALTER PUBLICATION p DROP TABLE t", "ALTER TABLE t SET (ttl_expiration_expression = 'at')")
    until = time.time() + 40
    while (rows := must(connection, "TABLE t")) and time.time() < until:
        time.sleep(0.1)
verdict(not rows and "the row has expired, though its slot has yet to deliver it")
