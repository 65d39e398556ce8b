"""Reads and deletes are to go on when a node is full."""
from _full import LIMIT, fill
from harness import Cluster, must, verdict

with Cluster(1, start=["--partitions", 16], flags=["--cores", 2], memory=f"{LIMIT}MiB") as cluster:
    must(client := cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text)")
    fill(client)
    result = client.run("DELETE FROM t WHERE id < 100000")
verdict(result.code and f"a delete of 100,000 rows got {result}")
