"""One machine of three is drained and stopped. 5 s later both others' whole disks are snapshotted, and later put back.
The rows must be current or be refused. CONTROL=1 stops the machine without a drain."""
import contextlib
import os
import shutil
import signal
import time

from _disks import put_back
from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 1], flags=["--cores", 1]) as cluster:
    must(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'first')")
    cluster.control("wait").check_returncode()
    if not os.environ.get("CONTROL"):
        cluster.control("drain", "--node", 2).check_returncode()
    cluster.kill(2)
    time.sleep(3)
    must(cluster.connect(), "UPDATE t SET v = 'old'")
    time.sleep(2)
    for node in (0, 1):
        cluster.signal(node, signal.SIGSTOP)
    snapshots = [shutil.copytree(cluster.dir / f"node-{node}/log", cluster.scratch / f"snapshot-{node}") for node in (0, 1)]
    for node in (0, 1):
        cluster.signal(node, signal.SIGCONT)
    must(cluster.connect(), "UPDATE t SET v = 'new'")
    time.sleep(5)
    cluster.kill(0, 1)
    for node, copy in enumerate(snapshots):
        put_back(copy, cluster.dir / f"node-{node}/log")
    cluster.control("start", "--timeout", 8)
    found = None
    with contextlib.suppress(OSError):
        found = cluster.connect(timeout=5).run("SELECT v FROM t")
    print("marked:", [(copy / "unwitnessed").exists() for copy in snapshots], found)
verdict(found and found.rows == [("old",)] and "'new' was acknowledged 5 s before the outage, and 'old' is served")
