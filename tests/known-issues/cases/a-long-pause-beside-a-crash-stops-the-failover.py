"""Expected: two of three machines that are up and connected serve.

One node is killed as another is paused for 12 s, by when its connections have been closed. Seen: it wakes, cannot tell that from being put back to a snapshot, and waits for the dead one.
"""
from harness import *

with Cluster(3, start=["--partitions", 12]) as c:
    must(c.connect(), "CREATE TABLE t AS SELECT generate_series(1, 500) id")
    assert c.control("wait").returncode == 0
    c.signal(1, signal.SIGSTOP)
    c.kill(0)
    time.sleep(12)
    c.signal(1, signal.SIGCONT)
    found = c.connect(2, timeout=20).run("SELECT count(*) FROM t")
    verdict(found.code and f"no failover: {found}")
