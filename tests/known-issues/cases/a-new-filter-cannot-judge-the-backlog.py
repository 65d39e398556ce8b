"""A consumer that is behind switches to a publication whose filter reads a new column. It should be sent its backlog.
CONTROL=1 adds the column before the backlog is written."""
import os
import time

from harness import Cluster, must, verdict

STEPS = ["INSERT INTO t VALUES ('backlog')", "ALTER TABLE t ADD n int DEFAULT 1"]


def read(publication):
    reader = cluster.connect(replication="database")
    reader.send(b"Q", f"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names '{publication}')\0".encode())
    reader.receive()
    return reader


with Cluster(1, start=["--partitions", 2]) as cluster:
    must(client := cluster.connect(), "CREATE TABLE t (word text PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t",
         "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    read("p").close()
    while must(client, "SELECT 1 FROM pg_replication_slots WHERE active"):
        time.sleep(0.1)
    must(client, *STEPS[::-1 if os.environ.get("CONTROL") else 1])
    must(client, "CREATE PUBLICATION q FOR TABLE t WHERE (n = 1)", "INSERT INTO t VALUES ('last')")
    reader, sent = read("q"), b""
    while b"last" not in sent:
        sent += reader.receive()[1]
verdict(b"backlog" not in sent and "the backlog was not sent")
