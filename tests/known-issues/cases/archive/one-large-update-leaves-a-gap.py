"""With no fault, one UPDATE of a table that takes a tenth of the memory leaves a gap, and the standby stops for good."""
import os
import time

from _archive import archive, do, http, sql, status
from harness import PORT, Cluster, must, verdict

SMALL = {"start": ["--partitions", 48], "flags": ["--cores", 2]}
with Cluster(3, **SMALL) as c, Cluster(3, port=PORT + 5, **SMALL) as far:
    k = c.connect(timeout=100)
    must(k, "CREATE TABLE t (id int PRIMARY KEY, n int, v text)", "CREATE TABLE later (id int PRIMARY KEY)")
    for first in range(0, 400_000, 40_000):
        must(k, f"INSERT INTO t SELECT g, 0, repeat(md5(g::text), 10) FROM generate_series({first + 1}, {first + 40_000}) g")
    do("standby", sql(far), "--from", archive(c))
    must(k, "UPDATE t SET n = n + 1" + (" WHERE id <= 1000" if os.environ.get("CONTROL") else ""))
    time.sleep(5)
    must(k, "INSERT INTO later VALUES (1)")
    time.sleep(15)
    gaps = [line.strip() for line in status(c).splitlines() if "gap" in line]
    c.kill(0, 1, 2)
    print(do("cluster", "promote", "--address", http(far)))
    lost = [] if must(far.connect(), "TABLE later") else ["the promoted standby lacks a row that was 15 s old"]
    verdict("; ".join(gaps + lost))
