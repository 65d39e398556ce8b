"""Each change in the feed should have a higher LSN than the one before, also in a transaction of
5,000 rows before `cluster finalize`. CONTROL=1 finalizes first."""
from itertools import pairwise

from _releases import CONTROL, NEW, OldCluster
from harness import must, verdict

with OldCluster(1, start=["--partitions", 2]) as cluster:
    cluster.all_at_once()
    if CONTROL:
        cluster.by(NEW, "finalize")
    must(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t",
         "SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "INSERT INTO t SELECT generate_series(1, 5000)")
    reader = cluster.connect(replication="database")
    reader.send(b"Q", b"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')\0")
    lsns: list[bytes] = []
    while len(lsns) < 5000:
        kind, body = reader.receive()
        if (kind, body[:1], body[25:26]) == (b"d", b"w", b"I"):
            lsns.append(body[1:9])
verdict(any(later <= earlier for earlier, later in pairwise(lsns)) and "a change has a lower LSN than the one before")
