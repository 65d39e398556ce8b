"""A statement that waits for a block should hold no row that comes later in its order. PostgreSQL has no deadlock here."""
from harness import *
from concurrent.futures import ThreadPoolExecutor

STATEMENTS = {
    "SELECT FROM t WHERE u IN (1, 4, 6, 8) ORDER BY u FOR UPDATE": "t",
    f"SELECT FROM t WHERE k = ANY ('{set(range(1, 100))}') ORDER BY k FOR UPDATE": "t",
    "SELECT FROM parted WHERE k IN (1, 4, 6, 8) ORDER BY k FOR UPDATE": "parted",
}
victims = []
with Cluster(3, start=["--partitions", 8]) as c, ThreadPoolExecutor(1) as pool:
    block, elder = c.connect(0), c.connect(1)
    must(block, "CREATE TABLE t (k int PRIMARY KEY, u int UNIQUE, v int)", "CREATE TABLE own (k int)",
         "CREATE TABLE parted (k int PRIMARY KEY, u int, v int) PARTITION BY LIST (k)",
         "CREATE TABLE even PARTITION OF parted FOR VALUES IN (0, 2, 4, 6, 8)", "CREATE TABLE odd PARTITION OF parted FOR VALUES IN (1, 3, 5, 7)",
         *(f"INSERT INTO {table} SELECT i, i FROM generate_series(1, 8) i" for table in ("t", "parted")))
    for statement, table in STATEMENTS.items():
        must(elder, "BEGIN", "INSERT INTO own VALUES (1)")
        must(block, "BEGIN", f"UPDATE {table} SET v = 1 WHERE k = 1")
        waiting = pool.submit(elder.run, statement)
        time.sleep(0.5)
        codes = [block.run(f"UPDATE {table} SET v = 1 WHERE k = {key}").code for key in range(2, 9)]
        block.run("COMMIT")
        victims += [statement[:40]] * ("40P01" in [*codes, waiting.result().code])
        elder.run("COMMIT")
verdict(victims and f"40P01 beside {victims}")
