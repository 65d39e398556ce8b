"""Before an upgrade is finalized, an entry that 0.2 has left in a partition's unique index refuses a key that no row has. PREVIOUS_RELEASE names its binary."""
import os, subprocess
from pathlib import Path

import harness
from harness import Cluster, must, verdict

script = Path(__file__).resolve().parents[3] / "scripts/previous-release"
previous = os.environ.get("PREVIOUS_RELEASE") or subprocess.check_output([script, "build"], text=True).strip()
digits = r"(regexp_match(code, '(.*?)(\d+)(.*)'))[2]"

current, harness.BINARY = harness.BINARY, previous
with Cluster(1) as cluster:
    must(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY, code text) PARTITION BY RANGE (id)",
         "CREATE TABLE rest PARTITION OF t DEFAULT", f"CREATE UNIQUE INDEX ON rest (({digits}))")
    for harness.BINARY, statement in [(current, "INSERT INTO t VALUES (1, 'abc01234xyz')"), (previous, "DELETE FROM t"), (current, "TABLE t")]:
        cluster.control("stop")
        cluster.control("start")
        rows = must(cluster.connect(), statement)
    assert not rows, rows
    result = cluster.connect().run("INSERT INTO t VALUES (2, 'abc01234xyz')")
verdict(result.code and f"an empty table answered {result}")
