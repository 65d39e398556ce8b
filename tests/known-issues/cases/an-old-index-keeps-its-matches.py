"""Before an upgrade is finalized, 0.2 misses the matches that this release has put in a unique index. PREVIOUS_RELEASE names its binary."""
import os, subprocess
from pathlib import Path

import harness
from harness import Cluster, must, verdict

script = Path(__file__).resolve().parents[3] / "scripts/previous-release"
previous = os.environ.get("PREVIOUS_RELEASE") or subprocess.check_output([script, "build"], text=True).strip()
digits = r"(regexp_match(code, '(.*?)(\d+)(.*)'))[2]"

current, harness.BINARY = harness.BINARY, previous
with Cluster(1) as cluster:
    must(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY, code text)", f"CREATE UNIQUE INDEX ON t (({digits}))")
    cluster.control("stop")
    harness.BINARY = current
    cluster.control("start")
    must(cluster.connect(), "INSERT INTO t VALUES (1, 'abc01234xyz')")
    cluster.control("stop")
    harness.BINARY = previous
    cluster.control("start")
    client = cluster.connect()
    second = client.run("INSERT INTO t VALUES (2, 'abc01234xyz')")
verdict(not second.code and "the index has admitted a duplicate")
