"""Promised: a lone node never takes damaged, acknowledged records for a clean end of its log.

The end of its last segment is zeroed, and its seal is put back to match. Those are the files that an earlier power cut would have left. Seen: the node serves without the last rows.
"""
from harness import *

with Cluster(1, start=["--partitions", 1]) as c:
    log = c.dir / "node-0/log"
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text)")
    seal = (log / "seal").read_bytes()
    must(c.connect(), "INSERT INTO t VALUES (1, 'the last row')")
    c.kill(0)
    segment = log / "segment-0000000001"
    content = segment.read_bytes()
    segment.write_bytes(content[:content.index(b"the last row") // 4096 * 4096].ljust(len(content), b"\0"))
    (log / "seal").write_bytes(seal)
    if c.control("start", "--timeout", 60).returncode:
        verdict("")
    verdict(not must(c.connect(), "SELECT v FROM t") and "the acknowledged row is gone")
