"""A drained node is off. The other three restart with intact disks, and wait for it."""
import time
from harness import Cluster, must, verdict

with Cluster(4) as c:
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    assert c.control("drain", "--node", 3).returncode == 0
    c.kill(0, 1, 2, 3)
    for node in range(3):
        c.control("restart", "--node", node)
    time.sleep(6)
    result = c.connect().run("SELECT count(*) FROM t")
verdict(result.code and f"waits for a drained node: {result}")
