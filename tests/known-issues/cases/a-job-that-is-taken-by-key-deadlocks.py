"""A worker that waits for a job should not hold its index entry. PostgreSQL has no deadlock here."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 8]) as c, ThreadPoolExecutor(1) as pool:
    holder, worker, earlier = c.connect(0), c.connect(1), c.connect(2)
    must(holder, "CREATE TABLE own (k int)", "CREATE TABLE jobs (id int PRIMARY KEY, state text, priority int)",
         "CREATE INDEX ON jobs (state)",
         "INSERT INTO jobs SELECT i, 'new', i FROM generate_series(1, 400) i")
    must(worker, "BEGIN", "INSERT INTO own VALUES (1)")
    must(earlier, "BEGIN", "SELECT FROM jobs WHERE id = 400 FOR UPDATE")
    waiting = pool.submit(worker.run, "SELECT id FROM jobs WHERE state = 'new' ORDER BY priority LIMIT 1 FOR UPDATE")
    time.sleep(0.2)
    must(holder, "BEGIN", "SELECT FROM jobs WHERE id = 1 FOR UPDATE")
    must(earlier, "COMMIT")
    time.sleep(0.5)
    code = holder.run("UPDATE jobs SET state = 'canceled' WHERE id = 1").code
    holder.run("COMMIT")
    codes = [code, waiting.result().code]
verdict("40P01" in codes and "40P01 with 400 jobs to sort")
