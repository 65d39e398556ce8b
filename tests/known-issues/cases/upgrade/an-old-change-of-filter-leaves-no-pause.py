"""The previous release narrows a slot's filter, takes a row, and widens the filter. That row was never sent, and should not expire.
CONTROL=1 does all that after the upgrade."""
import time

from _releases import CONTROL, NEW, OldCluster
from harness import must, verdict

STEPS = ["ALTER PUBLICATION p SET TABLE t WHERE (at IS NULL)", "INSERT INTO t VALUES (now())", "ALTER PUBLICATION p SET TABLE t"]


def read():
    reader = cluster.connect(replication="database")
    reader.send(b"Q", b"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')\0")
    reader.receive()
    return reader


with OldCluster(1, start=["--partitions", 2]) as cluster:
    must(cluster.connect(), "CREATE TABLE t (at timestamptz PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t",
         "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    read()
    must(cluster.connect(), "SELECT", *([] if CONTROL else STEPS))
    cluster.all_at_once()
    cluster.by(NEW, "finalize")
    client, reader = cluster.connect(), read()
    must(client, "SELECT", *(STEPS if CONTROL else []))
    for _ in range(6):
        must(client, "ALTER TABLE t SET (ttl_expiration_expression = 'at')")
        time.sleep(2)
        reader.send(b"d", b"r" + b"\x7f" * 32 + b"\0")
    rows = must(client, "TABLE t")
verdict(not rows and "a row expired that was never sent")
