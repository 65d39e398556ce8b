"""One direction of one link begins to take 0.25 s (or DELAY) during a cluster's only block. If no partition changes its
nodes, the block must commit. CONTROL=1 leaves the delay out."""
import os
import time

from _slow_link import cluster, delays
from harness import must, verdict

PLACES = "SELECT partition, primary_node, backup_node FROM shardline_partitions ORDER BY 1"
results = []
with cluster() as (m, *_):
    must(m.connect(0), "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(0, 40), 0")
    for link in [(a, b) for a in range(4) for b in range(4) if a != b]:
        m.must("wait")
        time.sleep(1.5)
        client = m.connect(link[0])
        before = must(client, PLACES)
        must(client, "BEGIN", "UPDATE t SET v = 1")
        delays[link] = 0 if os.environ.get("CONTROL") else float(os.environ.get("DELAY", "0.25"))
        result = client.run("UPDATE t SET v = 2")
        delays.clear()
        time.sleep(0.3)
        client.run("COMMIT")
        is_quiet = before == must(client, PLACES)
        results += [result] * is_quiet
failed = [it for it in results if it.code]
verdict(failed and f"with no failover, {len(failed)} of {len(results)} blocks got {failed[0]}")
