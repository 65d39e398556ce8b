"""Psql names three nodes, as clients.md does, and the first is cut off from the others. With CONTROL=1 it is killed instead."""

import os
import subprocess
import time

from _cut import Nodes
from harness import must, verdict

with Nodes() as nodes:
    must(nodes.connect(0), "CREATE USER app PASSWORD 'secret'")
    nodes.processes[2].kill() if os.environ.get("CONTROL") else nodes.cut()
    time.sleep(5)
    ports, began = ",".join(str(nodes.port + node) for node in (2, 1, 0)), time.time()
    psql = subprocess.run(
        ["psql", "-XAt", f"host=127.0.0.1,127.0.0.1,127.0.0.1 port={ports} dbname=shardline user=app password=secret", "-c", "SELECT 1"],
        capture_output=True,
        text=True,
        timeout=90,
        check=False,
    )
    verdict(psql.returncode and f"psql gave up after {time.time() - began:.0f} s: {' '.join(psql.stderr.split())}")
