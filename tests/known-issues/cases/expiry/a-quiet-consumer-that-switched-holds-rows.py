"""A consumer that acknowledges only commits comes back with an equal publication, and acknowledges its backlog.
Once expiry is resumed, those rows should expire. With CONTROL=1 it comes back with the same publication."""
import os
import struct
import time

from harness import Cluster, must, verdict


def read(publication: str, seconds: int) -> int:
    """Resumes expiry once the stream has begun, and gives the number of inserts. It ends early if the table has been emptied."""
    reader, end, acknowledged, rows = cluster.connect(replication="database"), time.time() + seconds, bytes(8), 0
    reader.send(b"Q", f"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names '{publication}')\0".encode())
    reader.receive()
    must(client, "SELECT shardline_resume_expiry('t')")
    while time.time() < end and (not rows or must(client, "SELECT FROM t LIMIT 1")):
        reader.send(b"d", b"r" + acknowledged * 3 + struct.pack("!qb", 0, 1))
        while (body := reader.receive()[1])[:1] != b"k":
            rows += body[:1] + body[25:26] == b"wI"
            acknowledged = body[35:43] if body[:1] + body[25:26] == b"wC" else acknowledged
        time.sleep(0.3)
    reader.close()
    while must(client, "SELECT FROM pg_replication_slots WHERE active"):
        time.sleep(0.1)
    return rows


with Cluster(3, flags=["--cores", 1]) as cluster:
    client = cluster.connect()
    must(client, "CREATE TABLE t (id int PRIMARY KEY, at timestamptz) WITH (ttl_expiration_expression = 'at')",
         "CREATE PUBLICATION p FOR TABLE t", "CREATE PUBLICATION q FOR TABLE t", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    read("p", 2)
    must(client, "INSERT INTO t SELECT n, now() FROM generate_series(1, 100) n")
    time.sleep(1)
    assert read("p" if os.environ.get("CONTROL") else "q", 70) == 100
    left, why = must(client, "SELECT (SELECT count(*) FROM t), max(error) FROM shardline_expiry")[0]
verdict(left != "0" and f"{left} acknowledged rows are left after 70 s: {why}")
