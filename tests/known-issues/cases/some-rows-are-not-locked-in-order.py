"""A statement that waits for a block should hold no row that comes later in its order. PostgreSQL has no deadlock here."""
from harness import *
from concurrent.futures import ThreadPoolExecutor

STATEMENTS = [
    "SELECT FROM t JOIN (VALUES (1), (4), (6), (8)) wanted (u) USING (u) ORDER BY u FOR UPDATE OF t",
    f"SELECT FROM t WHERE k = ANY ('{set(range(1, 300))}') ORDER BY k FOR UPDATE",
]
victims = []
with Cluster(3, start=["--partitions", 8]) as c, ThreadPoolExecutor(1) as pool:
    block, elder = c.connect(0), c.connect(1)
    must(block, "CREATE TABLE t (k int PRIMARY KEY, u int UNIQUE, v int)", "CREATE TABLE own (k int)",
         "INSERT INTO t SELECT i, i FROM generate_series(1, 8) i")
    for statement in STATEMENTS:
        must(elder, "BEGIN", "INSERT INTO own VALUES (1)")
        must(block, "BEGIN", "UPDATE t SET v = 1 WHERE k = 1")
        waiting = pool.submit(elder.run, statement)
        time.sleep(0.5)
        codes = [block.run(f"UPDATE t SET v = 1 WHERE k = {key}").code for key in range(2, 9)]
        block.run("COMMIT")
        victims += [statement[:40]] * ("40P01" in [*codes, waiting.result().code])
        elder.run("COMMIT")
verdict(victims and f"40P01 beside {victims}")
