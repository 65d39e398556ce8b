"""A table with a row is attached under a published root before `cluster finalize`. A consumer that is no
subscription is never sent that row, so it should not expire. CONTROL=1 finalizes first."""
import time

from _releases import CONTROL, NEW, OldCluster
from harness import must, verdict


def read_slot() -> None:
    reader = cluster.connect(replication="database")
    reader.send(b"Q", b"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')\0")
    reader.receive()
    reader.close()


with OldCluster(1, start=["--partitions", 2]) as cluster:
    cluster.all_at_once()
    if CONTROL:
        cluster.by(NEW, "finalize")
    client = cluster.connect()
    must(client, "CREATE TABLE whole (at timestamptz PRIMARY KEY) PARTITION BY RANGE (at)",
         "CREATE TABLE t (at timestamptz PRIMARY KEY)", "INSERT INTO t VALUES (now())",
         "CREATE PUBLICATION p FOR TABLE whole", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    read_slot()
    must(client, "ALTER TABLE whole ATTACH PARTITION t DEFAULT")
    cluster.by(NEW, "finalize")
    read_slot()
    for _ in range(6):
        time.sleep(2)
        must(client, "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())",
             "ALTER TABLE t SET (ttl_expiration_expression = 'at')")
    rows = must(client, "TABLE t")
verdict(not rows and "a row that no consumer was sent has expired")
