"""Promised: a lone node never takes damaged, acknowledged records for a clean end of its log.

The end of its last segment is zeroed, and its seal is deleted. That looks like a shorter log that has never been sealed. Seen: the node serves without the last rows.
"""
from harness import *

with Cluster(1, start=["--partitions", 1]) as c:
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'the last row')")
    c.kill(0)
    log = c.dir / "node-0/log"
    segment = log / "segment-0000000001"
    content = segment.read_bytes()
    segment.write_bytes(content[:content.index(b"the last row") // 4096 * 4096].ljust(len(content), b"\0"))
    (log / "seal").unlink()
    if c.control("start", "--timeout", 60).returncode:
        verdict("")
    verdict(not must(c.connect(), "SELECT v FROM t") and "the acknowledged row is gone")
