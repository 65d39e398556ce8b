"""Three nodes of 240 MiB are five sixths full. One is lost and forgotten, so the others try to rebuild more than fits.
One of those is then restarted. It must stay within its limit."""
import re
import time
from pathlib import Path

from harness import Cluster, must, verdict

LIMIT = 240
with Cluster(3, start=["--partitions", 24], flags=["--cores", 1], memory=f"{LIMIT}MiB") as c:
    a = c.connect()
    must(a, "CREATE TABLE t (id serial PRIMARY KEY, v text)")
    while all(c.resident_mb(node) < LIMIT * 5 // 6 for node in range(3)):
        a.run("INSERT INTO t (v) SELECT repeat('x', 1000) FROM generate_series(1, 500)")
    c.kill(2)
    time.sleep(16)
    c.control("forget", "--node", 2).check_returncode()
    time.sleep(15)
    c.kill(1)
    c.control("restart", "--node", 1).check_returncode()
    time.sleep(5)
    peak = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{c.pid(1)}/status").read_text())[1]) // 1024
verdict(peak > LIMIT and f"the restarted node took {peak} MiB of {LIMIT}")
