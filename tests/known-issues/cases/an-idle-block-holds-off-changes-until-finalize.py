"""A change of a table does not wait for a block that has never used it. PREVIOUS_RELEASE names 0.2's binary.

Seen: before an upgrade is finalized, a block's slow statement is run again for three changes of schema. An ALTER TABLE then waits until the block ends.
"""
import itertools, os, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
from harness import Cluster, must, verdict

script = Path(__file__).resolve().parents[3] / "scripts/previous-release"
previous = os.environ.get("PREVIOUS_RELEASE") or subprocess.check_output([script, "build"], text=True).strip()

current, harness.BINARY = harness.BINARY, previous
with Cluster(3, start=["--partitions", 8]) as cluster, ThreadPoolExecutor() as pool:
    must(cluster.connect(), "CREATE TABLE a (id int PRIMARY KEY, n int)", "INSERT INTO a VALUES (1, 0)", "CREATE TABLE b ()")
    cluster.control("stop")
    harness.BINARY = current
    cluster.control("start")
    block, other = cluster.connect(0), cluster.connect(1)
    must(block, "BEGIN", "UPDATE a SET n = 1")
    step = pool.submit(must, block, "SELECT pg_sleep(0.5); UPDATE a SET n = 2")
    for n in itertools.takewhile(lambda _: not step.done(), itertools.count()):
        pool.submit(must, cluster.connect(2), f"CREATE TABLE w{n} ()")
        time.sleep(0.1)
    step.result()
    must(other, "SET statement_timeout = '5s'")
    altered = other.run("ALTER TABLE b ADD m int CHECK (m > 0)")
    must(block, "COMMIT")
verdict(altered.code == "57014" and "a change waited for an idle block that had never used its table")
