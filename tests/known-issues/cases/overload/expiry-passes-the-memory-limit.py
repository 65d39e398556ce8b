"""All the rows of a published table expire on a full node, which must stay within its limit."""
import time

from _full import LIMIT, fill, peak
from harness import Cluster, must, verdict

with Cluster(1, start=["--partitions", 16], flags=["--cores", 2], memory=f"{LIMIT}MiB") as cluster:
    must(client := cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text, at timestamptz DEFAULT '2020-01-01')",
         "CREATE PUBLICATION p FOR TABLE t")
    fill(client)
    filled = peak(cluster)
    must(client, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "ALTER TABLE t SET (ttl_expiration_expression = 'at')")
    time.sleep(25)
    most = peak(cluster)
verdict(most > max(filled, LIMIT) and f"a node with a limit of {LIMIT} MiB took {filled} as it filled, and {most} as its rows expired")
