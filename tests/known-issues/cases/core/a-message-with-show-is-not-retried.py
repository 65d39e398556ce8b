"""A transaction that is sent as one message should outlast another machine's death. With SHOW or a cursor in it, it gets 40001.
CONTROL=1 has a SELECT in their place."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, must, verdict

EXTRAS = ["SELECT 1"] if os.environ.get("CONTROL") else ["SHOW TimeZone", "DECLARE c CURSOR FOR SELECT 1; FETCH c"]
with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster, ThreadPoolExecutor() as pool:
    for n in range(len(EXTRAS)):
        must(cluster.connect(), f"CREATE TABLE t{n} AS SELECT k, 0 AS v FROM generate_series(1, 50) k")
    sent = [pool.submit(cluster.connect().run, f"BEGIN; UPDATE t{n} SET v = 1; {extra}; SELECT pg_sleep(3); COMMIT") for n, extra in enumerate(EXTRAS)]
    time.sleep(1.5)
    cluster.kill(2)
    failed = [f"with {extra}: {it.result()}" for extra, it in zip(EXTRAS, sent) if it.result().code]
verdict("; ".join(failed))
