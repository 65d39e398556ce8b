"""Blocks that lock their rows in one order should get no 40P01 from CREATE INDEX CONCURRENTLY or DROP INDEX.

Seen: the change holds the table in some partitions while it waits in others, and the detector picks the block before the
change has given its locks back (`lock_everywhere`).
"""
from harness import *
import threading

with Cluster(3, start=["--partitions", 8]) as c:
    a, codes, until = c.connect(0), [], time.time() + 10
    must(a, "CREATE TABLE t (id int PRIMARY KEY, n int, k int)", "INSERT INTO t SELECT i, 0, i FROM generate_series(0, 99) i")

    def pay(first):
        session = c.connect(first % 3)
        while time.time() < until:
            for statement in ["BEGIN", *(f"UPDATE t SET n = n + 1 WHERE id = {first * 10 + i}" for i in range(4)), "COMMIT"]:
                codes.append(session.run(statement).code)

    threads = [threading.Thread(target=pay, args=[i]) for i in range(6)]
    for thread in threads:
        thread.start()
    while time.time() < until:
        a.run("CREATE INDEX CONCURRENTLY IF NOT EXISTS i ON t (k)")
        a.run("DROP INDEX IF EXISTS i")
    for thread in threads:
        thread.join()
verdict("40P01" in codes and f"{codes.count('40P01')} blocks got 40P01")
