"""Before an upgrade is finalized, 0.2 cannot remove an entry that this release has put in a partition's index, and goes on reading it. PREVIOUS_RELEASE names its binary."""
import os, subprocess
from pathlib import Path

import harness
from harness import Cluster, must, verdict

script = Path(__file__).resolve().parents[3] / "scripts/previous-release"
previous = os.environ.get("PREVIOUS_RELEASE") or subprocess.check_output([script, "build"], text=True).strip()
digits = r"(regexp_match(code, '(.*?)(\d+)(.*)'))[2]"

current, harness.BINARY = harness.BINARY, previous
with Cluster(1) as cluster:
    must(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY, zone int, code text) PARTITION BY RANGE (id)",
         "CREATE TABLE rest PARTITION OF t DEFAULT", f"CREATE INDEX ON t (zone, ({digits}))")
    for harness.BINARY, statement in [(current, "INSERT INTO t VALUES (1, 1, 'abc01234xyz')"),
                                      (previous, "UPDATE t SET zone = 2"), (previous, "SELECT zone FROM t WHERE zone = 1")]:
        cluster.control("stop")
        cluster.control("start")
        rows = must(cluster.connect(), statement)
verdict(rows and f"zone 1 has {rows}")
