"""Promised: a node with an old disk catches up before it answers. No fix is possible: a cluster of one that restarts has the same disk and flags.

A snapshot from before the cluster grew is started without `--join`, while the other node is down. Seen: old rows are served.
"""
from harness import *

with Cluster(1, start=["--partitions", 1]) as c:
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'old')")
    words = Path(f"/proc/{c.pid(0)}/cmdline").read_text().split("\0")[:-1]
    c.control("stop")
    old = shutil.copytree(c.dir, c.scratch / "old")
    assert c.control("start").returncode == 0 and c.control("add").returncode == 0
    must(c.connect(), "UPDATE t SET v = 'new'")
    c.control("stop")
    c.put_back_snapshot(old, 0)
    subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(3)
    found = c.connect(timeout=20).run("SELECT v FROM t")
    verdict(found.rows == [("old",)] and "'new' was acknowledged, and 'old' is served")
