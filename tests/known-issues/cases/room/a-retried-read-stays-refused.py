"""A node is about 80% full, and a client sorts 5,000 small rows ten times a second. A pool's connections then take the node
just past 7/8 of its limit. The read must work again within 10 s. CONTROL=1 has the client pause once, for a second."""
import os
import time

from harness import Cluster, must, verdict

READ = "SELECT * FROM small ORDER BY m"
with Cluster(3, flags=["--cores", 1], memory="256MiB") as c:
    a, rows, pool = c.connect(), 0, []
    must(a, "CREATE TABLE t (id int PRIMARY KEY, x text); CREATE TABLE small AS SELECT g, md5(g::text) m FROM generate_series(1, 5000) g")
    while c.resident_mb(0) < 200:
        rows += 2000
        if a.run(f"INSERT INTO t SELECT g, repeat('x', 300) FROM generate_series({rows}, {rows + 1999}) g").code:
            time.sleep(1)
    time.sleep(3)
    while c.resident_mb(0) < 226:
        pool.append(c.connect())
        pool[-1].run("SELECT * FROM small LIMIT 500")
        if len(pool) % 3 == 0:
            a.run(READ)
    time.sleep(1 if os.environ.get("CONTROL") else 0)
    results = []
    for _ in range(100):
        results.append(a.run(READ))
        time.sleep(0.1)
    resident = c.resident_mb(0)
    print("a delete of 10,000 rows:", a.run("DELETE FROM t WHERE id < 12000"))
verdict(all(it.code for it in results) and f"all 100 reads got {results[-1]}, at {resident} of 256 MiB with {len(pool)} connections")
