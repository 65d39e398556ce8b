"""Every node is stopped, 1.5 s apart, as by `for h in ...; do ssh $h systemctl stop shardline; done`, and all are started again.
No disk is touched and no client writes meanwhile. CONTROL=1 stops them at once. NODES and GAP vary it."""
import os
import time

from harness import Cluster, must, verdict

NODES = int(os.environ.get("NODES", "3"))
with Cluster(NODES, start=["--partitions", 12], flags=["--cores", 1]) as cluster:
    must(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    cluster.control("wait").check_returncode()
    for node in range(0 if os.environ.get("CONTROL") else NODES):
        cluster.control("stop", "--node", node).check_returncode()
        time.sleep(float(os.environ.get("GAP", "1.5")))
    cluster.control("stop").check_returncode()
    started = cluster.control("start", "--timeout", 20)
verdict(started.returncode and started.stderr[-170:])
