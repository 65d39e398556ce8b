"""A CHECKPOINT that is sent to a node as it begins a planned restart should succeed, or be closed with 57P01."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 6]) as cluster, ThreadPoolExecutor() as pool:
    client = cluster.connect(1, timeout=90)
    must(client, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    restart = pool.submit(cluster.control, "restart", "--node", "node-1")
    began = time.time()
    while not (result := client.run("CHECKPOINT")).code and not restart.done():
        began = time.time()
    took = time.time() - began
    client.close()
    assert not restart.result().returncode, restart.result().stderr
verdict(result.code == "55000" and f"after {took:.0f} s it got {result}")
