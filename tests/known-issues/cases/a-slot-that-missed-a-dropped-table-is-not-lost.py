"""A slot that has lost changes of a table that was since dropped is not shown as lost until somebody reads it.

Promised (docs/operations.md): slots that needed dropped changes get wal_status = 'lost' and the error 55000.
Seen: reading gives 55000, but wal_status and shardline_feed_slots_lost do not say so beforehand.
"""
from harness import *

with Cluster(1, start=["--partitions", 2], flags=["--max-feed-bytes", "200KiB"]) as cluster:
    client = cluster.connect(0)
    must(client, "CREATE TABLE t (pad text)", "CREATE PUBLICATION p FOR TABLE t", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    must(client, *["INSERT INTO t VALUES (repeat('x', 10000))"] * 20, *["INSERT INTO t VALUES (repeat('x', 2000))"] * 40, "DROP TABLE t")
    time.sleep(15)
    status = must(client, "SELECT wal_status FROM pg_replication_slots")[0][0]
    stream = cluster.connect(0, replication="database", timeout=3)
    stream.send(b"Q", b"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')\0")
    code = stream.collect().code
verdict(code == "55000" and status != "lost" and f"reading gives 55000, and wal_status was {status}")
