"""A block that has only read should give way to a writer, even while its second query runs. CONTROL=1 leaves it idle."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 8]) as c, ThreadPoolExecutor(1) as pool:
    reader, writer = c.connect(0), c.connect(1)
    must(writer, "CREATE TABLE t (k int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0)", "SET lock_timeout = '3s'")
    must(reader, "BEGIN", "SELECT v FROM t WHERE k = 1")
    pool.submit(reader.run, f"SELECT pg_sleep({0 if os.environ.get('CONTROL') else 6})")
    time.sleep(0.5)
    result = writer.run("UPDATE t SET v = v * 2 WHERE k = 1")
verdict(result.code and f"the writer got {result.code}")
