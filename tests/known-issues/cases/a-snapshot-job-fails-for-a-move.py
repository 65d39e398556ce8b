"""A job with snapshot tables should read them to the end, though their partitions move meanwhile. CONTROL=1 moves none."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, must, verdict

with Cluster(4, start=["--partitions", 12]) as cluster, ThreadPoolExecutor() as pool:
    job = cluster.connect()
    must(job, "CREATE TABLE wallets (id int PRIMARY KEY, balance int); CREATE TABLE totals (total bigint)",
         "INSERT INTO wallets SELECT n, 1 FROM generate_series(1, 1000) n")
    must(job, "BEGIN", "SET LOCAL shardline.snapshot_tables = 'wallets'", "SELECT balance FROM wallets WHERE id = 1")
    drain = pool.submit(cluster.control, *(["wait"] if os.environ.get("CONTROL") else ["drain", "--node", "node-3"]))
    until = time.time() + 8
    while not drain.done() and time.time() < until:
        must(job, "SELECT pg_sleep(0.2)")
    result = job.run("INSERT INTO totals SELECT sum(balance) FROM wallets; COMMIT")
    job.close()
    assert not drain.result().returncode, drain.result().stderr
verdict(result.code and f"the job got {result}")
