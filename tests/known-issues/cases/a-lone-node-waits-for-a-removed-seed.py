"""Promised: after an outage with disks intact, starting the machines is enough.

A cluster shrinks to one node, which starts again with its old `--join`. Seen: it waits for the removed member. That one may have come back since, and this disk be old.
"""
from harness import *

with Cluster(2, start=["--partitions", 2]) as c:
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY)")
    words = Path(f"/proc/{c.pid(0)}/cmdline").read_text().split("\0")[:-1]
    assert "--join" in words
    assert c.control("remove", "--node", 1).returncode == 0
    c.control("stop")
    subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(3)
    found = c.connect(timeout=20).run("SELECT count(*) FROM t")
    c.control("stop")
    assert c.control("start").returncode == 0
    verdict(found.code and f"until the address was taken out: {found}")
