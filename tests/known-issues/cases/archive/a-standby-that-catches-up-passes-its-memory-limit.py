"""A standby's node is down for 25 s while 2 MB of rows are rewritten at 16 MB/s. It then passes its --memory-limit."""
import os
import re
import time
from pathlib import Path

from _archive import archive, do, sql
from harness import PORT, Cluster, must, verdict

SMALL, LIMIT = {"start": ["--partitions", 12], "flags": ["--cores", 1]}, 384
with Cluster(3, **SMALL) as c, Cluster(3, port=PORT + 5, memory=f"{LIMIT}MiB", **SMALL) as far:
    k = c.connect()
    must(k, "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t SELECT g, g::text FROM generate_series(1, 2000) g")
    do("standby", sql(far), "--from", archive(c))
    if not os.environ.get("CONTROL"):
        far.kill(2)
    began = time.time()
    for n in range(200):
        must(k, "UPDATE t SET v = repeat(md5(v), 30)"), time.sleep(max(0, began + n / 8 - time.time()))
    far.control("restart", "--node", 2, "--timeout", 5), time.sleep(8)
    peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{far.pid(2)}/status").read_text())[1]) // 1024
    print(peak, "MiB")
    verdict(f"the node took {peak} MiB of its {LIMIT}" if peak > 1.1 * LIMIT else "")
