"""A slot whose publication was renamed and then dropped holds up the expiry of a table that it has never had."""
import time

from harness import Cluster, must, verdict

with Cluster(1, start=["--partitions", 2]) as cluster:
    client, reader = cluster.connect(), cluster.connect(replication="database")
    must(client, "CREATE TABLE t (at timestamptz PRIMARY KEY)", "CREATE PUBLICATION p", "CREATE PUBLICATION q FOR TABLE t",
         "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    reader.send(b"Q", b"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')\0")
    reader.receive()
    reader.close()
    must(client, "ALTER PUBLICATION p RENAME TO old", "DROP PUBLICATION old", "INSERT INTO t VALUES (now())",
         "ALTER TABLE t SET (ttl_expiration_expression = 'at')")
    until = time.time() + 40
    while (rows := must(client, "TABLE t")) and time.time() < until:
        time.sleep(0.1)
verdict(rows and "the row has not expired")
