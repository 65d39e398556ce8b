"""Promised: when a machine that is gone for good is forgotten, nothing is lost. No fix is possible: the other disk is exactly as after a power cut.

Of two machines, one is put back to a snapshot of its whole disk, and the other is forgotten. Seen: old rows are served.
"""
from harness import *

with Cluster(2, start=["--partitions", 1]) as c:
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'old')")
    c.control("stop")
    old = shutil.copytree(c.dir, c.scratch / "old")
    assert c.control("start").returncode == 0
    must(c.connect(), "UPDATE t SET v = 'new'")
    assert c.control("wait").returncode == 0
    c.control("stop")
    c.put_back_snapshot(old, 0)
    c.control("restart", "--node", 0)
    assert c.control("forget", "--node", 1).returncode == 0
    c.control("stop")
    c.control("start", "--timeout", 10)
    found = c.connect(timeout=20).run("SELECT v FROM t")
    verdict(found.rows == [("old",)] and "'new' was acknowledged, and 'old' is served")
