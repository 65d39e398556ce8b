"""Promised: only "the last second before both losses" may go unseen. No fix is possible: the three disks are then exactly as after a power cut.

On three machines one node stops, the other two go on, and snapshots of their whole disks, which keep the inodes, put both back to the moment at which it stopped. Seen: old rows are served.
"""
from harness import *

with Cluster(3, start=["--partitions", 1]) as c:
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'old')")
    assert c.control("wait").returncode == 0
    c.signal(0, signal.SIGSTOP)
    c.signal(1, signal.SIGSTOP)
    c.kill(2)
    old = shutil.copytree(c.dir, c.scratch / "old")
    c.signal(0, signal.SIGCONT)
    c.signal(1, signal.SIGCONT)
    must(c.connect(), "UPDATE t SET v = 'new'")
    time.sleep(3)
    c.control("stop")
    for node in (0, 1):
        c.put_back_snapshot(old, node)
    c.control("start", "--timeout", 5)
    found = c.connect(timeout=15).run("SELECT v FROM t")
    verdict(found.rows == [("old",)] and "the acknowledged 'new' is served as 'old'")
