"""Two of five nodes cannot write their audit logs. Each must give up its partitions, so that payments through the others go on.

CONTROL=1 breaks only one node's log.
"""

import os
import time

from harness import Cluster, must, verdict

with Cluster(5, start=["--partitions", 12], flags=["--cores", 1, "--audit-log"]) as cluster:
    client = cluster.connect(0)
    must(client, "CREATE ROLE shardline_audit", "CREATE TABLE paid (id int PRIMARY KEY)", "GRANT INSERT ON paid TO shardline_audit")
    for node in [2] if os.environ.get("CONTROL") else [1, 2]:
        folder = cluster.dir / f"node-{node}/audit"
        folder.rename(folder.with_name("audit.old"))
        folder.touch()
    for key in range(750):
        client.run(f"INSERT INTO paid VALUES ({-1 - key})")
        time.sleep(0.02)
    failed = [result for key in range(120) if (result := client.run(f"INSERT INTO paid VALUES ({key})")).code]
verdict(failed and f"15 s after the fault, {len(failed)} of 120 payments through a healthy node got {failed[0]}")
