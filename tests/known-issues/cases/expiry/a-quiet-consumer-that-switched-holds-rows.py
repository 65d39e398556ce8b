"""A consumer that acknowledges only commits comes back with an equal publication, and acknowledges its backlog.
Those rows must expire. With CONTROL=1 it comes back with the same publication."""
import os
import struct
import time

from _feed import start
from harness import Cluster, must, verdict


def read(name, seconds):
    reader, end, at, rows = start(cluster, "s", name), time.time() + seconds, bytes(8), 0
    while time.time() < end:
        reader.send(b"d", b"r" + at * 3 + struct.pack("!qb", 0, 1))
        while (body := reader.receive()[1])[:1] != b"k":
            rows += body[:1] + body[25:26] == b"wI"
            at = body[35:43] if body[:1] + body[25:26] == b"wC" else at
        time.sleep(0.3)
    reader.close(), time.sleep(1.5)
    return rows


with Cluster(3, flags=["--cores", 1]) as cluster:
    must(here := cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY, at timestamptz) WITH (ttl_expiration_expression = 'at')")
    must(here, "CREATE PUBLICATION p FOR TABLE t", "CREATE PUBLICATION q FOR TABLE t", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    read("p", 2)
    must(here, "INSERT INTO t SELECT i, now() FROM generate_series(1, 100) i"), time.sleep(1)
    assert read("p" if os.environ.get("CONTROL") else "q", 70) == 100
    left, why = must(here, "SELECT (SELECT count(*) FROM t), max(error) FROM shardline_expiry")[0]
verdict(left != "0" and f"{left} acknowledged rows are left after 70 s: {why}")
