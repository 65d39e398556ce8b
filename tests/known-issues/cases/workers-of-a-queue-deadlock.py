"""Workers that take the next job without SKIP LOCKED should take turns. PostgreSQL has no deadlock here."""
from harness import *
from concurrent.futures import ThreadPoolExecutor

NEXT = "SELECT id FROM jobs WHERE state = 'new' ORDER BY priority LIMIT 1 FOR UPDATE"
victims = []
with Cluster(3, start=["--partitions", 8]) as c, ThreadPoolExecutor(1) as pool:
    first, second = c.connect(0), c.connect(1)
    must(first, "CREATE TABLE own (k int)")
    for index, jobs in ("state, priority", 8), ("state", 300):
        must(first, "CREATE TABLE jobs (id int PRIMARY KEY, state text, priority int)", f"CREATE INDEX ON jobs ({index})",
             f"INSERT INTO jobs SELECT i, 'new', i FROM generate_series(1, {jobs}) i")
        must(second, "BEGIN", "INSERT INTO own VALUES (1)")
        must(first, "BEGIN", NEXT)
        waiting = pool.submit(second.run, NEXT)
        time.sleep(0.5)
        code = first.run("UPDATE jobs SET state = 'done' WHERE id = 1").code
        first.run("COMMIT")
        victims += [f"{jobs} jobs indexed by ({index})"] * ("40P01" in [code, waiting.result().code])
        second.run("COMMIT")
        must(first, "DROP TABLE jobs")
verdict(victims and f"40P01 with {victims}")
