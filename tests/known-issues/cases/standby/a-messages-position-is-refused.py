"""A restored cluster's slot should stream from a position that its own pg_logical_emit_message gave.
CONTROL=1 takes pg_current_wal_lsn() instead."""
import time

from _nodes import CONTROL, Nodes, do
from harness import PORT, must, verdict


def sends_a_row(cluster, position):
    must(cluster.connect(), "INSERT INTO t VALUES (1)")
    reader = cluster.connect(replication="database")
    reader.send(b"Q", f"START_REPLICATION SLOT s LOGICAL {position} (proto_version '1', publication_names 'p')\0".encode())
    while True:
        kind, body = reader.receive()
        if kind == b"E" or (kind, body[25:26]) == (b"d", b"I"):
            reader.close()
            return kind == b"d"


with Nodes("db", 1) as original, Nodes("far", 1, PORT + 5) as heir:
    must(original.connect(), "CREATE TABLE t (id int)", "CREATE PUBLICATION p FOR TABLE t",
         "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    do("backup", original.sql(), "--to", original.scratch / "archive", "--continuous")
    do("restore", heir.sql(), "--from", original.scratch / "archive")
    assert sends_a_row(heir, "0/0")
    time.sleep(2)
    call = "pg_current_wal_lsn()" if CONTROL else "pg_logical_emit_message(true, 'a', 'b')"
    [(position,)] = must(heir.connect(), f"SELECT {call}")
    verdict(not sends_a_row(heir, position) and "the position is refused")
