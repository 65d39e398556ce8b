"""Deferring the later of two equal foreign keys that 0.2 made on a partitioned table defers both. PREVIOUS_RELEASE names its binary."""
import os, subprocess
from pathlib import Path

import harness
from harness import Cluster, must, verdict

script = Path(__file__).resolve().parents[3] / "scripts/previous-release"
previous = os.environ.get("PREVIOUS_RELEASE") or subprocess.check_output([script, "build"], text=True).strip()

current, harness.BINARY = harness.BINARY, previous
with Cluster(1) as cluster:
    must(cluster.connect(), "CREATE TABLE riders (id int PRIMARY KEY)", "CREATE TABLE rides (rider int REFERENCES riders, n int) PARTITION BY LIST (n)",
         "CREATE TABLE rest PARTITION OF rides DEFAULT", "ALTER TABLE rides ADD CONSTRAINT again FOREIGN KEY (rider) REFERENCES riders")
    cluster.control("stop")
    harness.BINARY = current
    cluster.control("start")
    cluster.control("finalize").check_returncode()
    client = cluster.connect()
    must(client, "ALTER TABLE rides ALTER CONSTRAINT again DEFERRABLE INITIALLY DEFERRED", "BEGIN")
    result = client.run("INSERT INTO rides VALUES (7, 1)")
verdict(result.code != "23503" and f"not checked at the statement: {result}")
