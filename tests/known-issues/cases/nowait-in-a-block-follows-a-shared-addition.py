"""Two blocks add to an account, and then lock its card. In PostgreSQL the second waits for the account, so its NOWAIT cannot fail."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, must, verdict

PAY = ["BEGIN", "UPDATE t SET n = n + 1 WHERE id = 1", "SELECT FROM t WHERE id = 2 FOR UPDATE NOWAIT"]

with Cluster(1) as c, ThreadPoolExecutor(1) as pool:
    first, second = c.connect(), c.connect()
    must(first, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0), (2, 0)", *PAY)
    codes = pool.submit(lambda: [second.run(it).code for it in PAY])
    time.sleep(0.5)
    must(first, "COMMIT")
    failed = any(codes.result())
verdict(failed and "NOWAIT failed")
