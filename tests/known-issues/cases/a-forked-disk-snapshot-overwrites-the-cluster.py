"""Promised: a disk that is a copy "is never served and never overwrites a good one".

As durability-2, but with snapshots of whole disks, which keep the path, the inode and the host. All are rolled back after a rehearsal
on the real machines. In a later outage one disk gets the rehearsal's snapshot. (While the cluster serves, that is refused.) Seen: acknowledged rows are gone or refused.
"""
from harness import *


def put_back(source, node):
    log = c.dir / f"node-{node}/log"
    for file in log.iterdir():
        file.unlink()
    shutil.copytree(source / f"node-{node}/log", log, dirs_exist_ok=True)


with Cluster(3, start=["--partitions", 16]) as c:
    must(c.connect(), "CREATE TABLE t (id bigint PRIMARY KEY)")
    c.control("stop")
    before = shutil.copytree(c.dir, c.scratch / "before")
    for verb in ("start", "wait", "stop") * 4:
        c.control(verb)
    rehearsal = shutil.copytree(c.dir, c.scratch / "rehearsal")
    for node in range(3):
        put_back(before, node)
    assert c.control("start").returncode == 0
    must(c.connect(), "INSERT INTO t SELECT generate_series(1, 100)")
    assert c.control("wait").returncode == 0
    c.control("stop")
    put_back(rehearsal, 2)
    c.control("start", "--timeout", 5)
    time.sleep(5)
    found = c.connect(timeout=15).run("SELECT count(*) FROM t")
    verdict((found.code or found.rows != [("100",)]) and f"of 100 acknowledged rows: {found}")
