"""A client that knows three nodes does as transactions.md says: it retries on its connection while that is open, and
otherwise takes the next node. Its node is cut off from the other two. With CONTROL=1 that node is killed instead."""

import os
import time

from _cut import Nodes
from harness import must, verdict

with Nodes() as nodes:
    must(nodes.connect(0), "CREATE TABLE payments (request int PRIMARY KEY)")
    client, codes = nodes.connect(2), []
    nodes.processes[2].kill() if os.environ.get("CONTROL") else nodes.cut()
    time.sleep(2)
    must(nodes.connect(0), "INSERT INTO payments SELECT generate_series(100, 2000)")
    until = time.time() + 45
    while time.time() < until and (result := client.run("INSERT INTO payments VALUES (1) ON CONFLICT DO NOTHING")).code:
        codes.append(result.code)
        if result.code not in ("40001", "08007"):
            client = nodes.connect(1)
    verdict(result.code and f"the other nodes served every row, but for 45 s this client got only {codes}: {result}")
