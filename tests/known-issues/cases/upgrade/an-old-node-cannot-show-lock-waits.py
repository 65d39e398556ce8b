"""0.3's manual has operators read `shardline_lock_waits`. That must go on working through a node of 0.3 while
another runs 0.4. CONTROL=1 restarts that other node with 0.3."""
from _releases import CONTROL, NEW, OLD, OldCluster
from harness import must, verdict

with OldCluster(3, start=["--partitions", 6]) as cluster:
    must(cluster.connect(0), "SELECT * FROM shardline_lock_waits")
    cluster.replace(1, OLD if CONTROL else NEW)
    result = cluster.connect(0).run("SELECT * FROM shardline_lock_waits")
verdict(result.code and f"a node that still runs 0.3 answers {result}")
