"""A consumer moves to a restored cluster with a later position of the original. It must be refused, or get every change.
CHANGE is delete (the default), truncate or partition. CONTROL=1 makes the change an insert."""
import contextlib
import os
import time

from _archive import archive, do, sql
from harness import PORT, Cluster, must, verdict
from wire import fields

CHANGES = {"delete": ["DELETE FROM t"], "truncate": ["TRUNCATE t"], "insert": ["INSERT INTO t VALUES (2)"],
           "partition": ["INSERT INTO days VALUES (1)", "DROP TABLE day1"]}
change = CHANGES["insert" if os.environ.get("CONTROL") else os.environ.get("CHANGE", "delete")]


def read(cluster, slot, lsn):
    """The kinds of the changes that arrive, or None if the start is refused."""
    reader, kinds, end = cluster.connect(replication="database", timeout=3), [], time.time() + 3
    reader.send(b"Q", f"START_REPLICATION SLOT {slot} LOGICAL {lsn} (proto_version '1', publication_names 'p')\0".encode())
    with contextlib.suppress(TimeoutError), contextlib.closing(reader):
        while time.time() < end:
            kind, body = reader.receive()
            if kind == b"E":
                assert fields(body)["C"] == "22023", body
                return None
            if kind == b"d" and body[:1] == b"w" and body[25:26] in b"IUDT":
                kinds.append(chr(body[25]))
    return kinds


SMALL = {"start": ["--partitions", 8], "flags": ["--cores", 1]}
with Cluster(3, **SMALL) as original, Cluster(3, port=PORT + 5, **SMALL) as restored:
    must(original.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)",
         "CREATE TABLE days (id int PRIMARY KEY) PARTITION BY RANGE (id)", "CREATE TABLE day1 PARTITION OF days FOR VALUES FROM (0) TO (9)",
         "CREATE PUBLICATION p FOR TABLE t, days WITH (publish_via_partition_root)",
         *(f"SELECT pg_create_logical_replication_slot('{it}', 'pgoutput')" for it in ["moved", "whole"]))
    do("restore", sql(restored), "--from", archive(original))
    must(restored.connect(), *change)
    time.sleep(2)
    [(position,)] = must(original.connect(), "INSERT INTO t VALUES (99)", "SELECT pg_current_wal_lsn()")
    time.sleep(2)
    must(restored.connect(), "INSERT INTO t VALUES (3)")
    got, whole = read(restored, "moved", position), read(restored, "whole", "0/0")
verdict(got not in (None, whole) and f"with no error, the consumer got {got} of {whole}")
