"""On four empty nodes of 256 MiB, one client inserts 23 MB, and at once goes on with batches of 1 MB. None may be refused.
CONTROL=1 pauses for two seconds between."""
import os
import time

from harness import Cluster, must, verdict

INSERT = "INSERT INTO t SELECT g, repeat('x', 500) FROM generate_series({}, {}) g"
refused = []
for _ in range(12):
    with Cluster(4, start=["--partitions", 64], flags=["--cores", 1], memory="256MiB") as c:
        a = c.connect()
        must(a, "CREATE TABLE t (id int PRIMARY KEY, x text)")
        if a.run(INSERT.format(1, os.environ.get("ROWS", "46_000"))).code:
            continue
        time.sleep(2 if os.environ.get("CONTROL") else 0)
        for first in range(100_000, 120_000, 2000):
            result = a.run(INSERT.format(first, first + 1999))
            if result.code:
                refused.append((result.code, result.detail, [c.resident_mb(it) for it in range(4)]))
                break
verdict(refused and f"refused in {len(refused)} of 12 clusters: {refused[0]}")
