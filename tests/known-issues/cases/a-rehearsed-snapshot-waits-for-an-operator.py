"""Promised: after one bad disk and an outage, data is unavailable only until the machines return.

In an outage one node gets a snapshot of its whole disk on which a rehearsal has run. It stops, and nothing is lost. Seen: the partitions wait until
an operator empties it. The three disks look the same if the other two are the rehearsal's, and then serving would be wrong.
"""
from harness import *

with Cluster(3, start=["--partitions", 16]) as c:
    must(c.connect(), "CREATE TABLE t (id bigint PRIMARY KEY)")
    c.control("stop")
    before = shutil.copytree(c.dir, c.scratch / "before")
    for verb in ("start", "wait", "stop") * 4:
        c.control(verb)
    rehearsal = shutil.copytree(c.dir, c.scratch / "rehearsal")
    for node in range(3):
        c.put_back_snapshot(before, node)
    assert c.control("start").returncode == 0
    must(c.connect(), "INSERT INTO t SELECT generate_series(1, 100)")
    assert c.control("wait").returncode == 0
    c.control("stop")
    c.put_back_snapshot(rehearsal, 2)
    c.control("start", "--timeout", 5)
    time.sleep(5)
    found = c.connect(timeout=15).run("SELECT count(*) FROM t")
    c.control("stop", "--node", 2)
    shutil.rmtree(c.dir / "node-2/log")
    assert c.control("start").returncode == 0
    assert must(c.connect(), "SELECT count(*) FROM t") == [("100",)]
    verdict(found.code and f"until the disk was emptied: {found}")
