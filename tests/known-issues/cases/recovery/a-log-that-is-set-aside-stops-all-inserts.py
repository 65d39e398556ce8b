"""One block of one log is damaged. The log is set aside on the same disk, which leaves no room to rebuild the node, and
the whole cluster refuses new rows from then on. The control empties that disk instead."""
import os
import shutil
import time

from _machines import SmallDisks
from harness import must, verdict

ROWS = 28_000

with SmallDisks(3, partitions=64) as m:
    client = m.connect(0)
    must(client, "CREATE TABLE t (id int PRIMARY KEY, v text)")
    for first in range(0, ROWS, 250):
        must(client, f"INSERT INTO t SELECT g, repeat('x', 10000) FROM generate_series({first}, {first + 249}) g")
    # The logs grow to their usual size.
    for first in [*range(0, ROWS, 50)] * 3:
        must(client, f"UPDATE t SET v = repeat('y', 10000) WHERE id IN {tuple(range(first, first + 50))}")
    m.must("wait")
    m.kill(2)
    if os.environ.get("CONTROL"):
        shutil.rmtree(m.dir(2) / "log")
    else:
        with open(sorted((m.dir(2) / "log").glob("segment-*"))[-4], "r+b") as segment:
            segment.seek(1 << 20)
            segment.write(bytes(4096))
    m.start(2)
    time.sleep(20)
    m.control("wait", timeout=20)
    print(m.control("status").stdout, "MiB used of 1024:", m.used_mb())
    codes = [client.run(f"INSERT INTO t VALUES ({ROWS + id}, '')").code for id in range(200)]
refused = [code for code in codes if code]
verdict(refused and f"20 s after one log was damaged, {len(refused)} of 200 inserts got {set(refused)}")
