"""A view that 0.2 made should still be read, and its pg_dump should load. PREVIOUS_RELEASE names its binary."""
import os, subprocess
from pathlib import Path

import harness
from harness import PORT, Cluster, must, verdict

script = Path(__file__).resolve().parents[3] / "scripts/previous-release"
previous = os.environ.get("PREVIOUS_RELEASE") or subprocess.check_output([script, "build"], text=True).strip()
login = ["-h", "127.0.0.1", "-p", str(PORT), "-U", "shardline"]
VIEWS = {
    "named": "SELECT 't'::regclass AS name UNION SELECT 't'",
    "parted": "SELECT (ROW('2030-01'\n'-01')::stamp).at",
    "rounded": "WITH RECURSIVE r (n) AS (SELECT 1::numeric(5, 2) UNION ALL SELECT n + 1 FROM r WHERE n < 3) TABLE r",
}

current, harness.BINARY = harness.BINARY, previous
with Cluster(1) as cluster:
    must(cluster.connect(), "CREATE TABLE t (id int); CREATE TYPE stamp AS (at timestamptz)",
         *(f"CREATE VIEW {name} AS {query}" for name, query in VIEWS.items()), *(f"TABLE {name}" for name in VIEWS))
    cluster.control("stop")
    harness.BINARY = current
    cluster.control("start")
    cluster.control("finalize").check_returncode()
    client = cluster.connect()
    unread = [name for name in VIEWS if client.run(f"TABLE {name}").code]
    must(client, "CREATE DATABASE copy", *(f"DROP VIEW {name}" for name in unread))
    dump = subprocess.check_output(["pg_dump", *login, "shardline"])
    subprocess.run(["psql", "-X", *login, "copy"], input=dump, capture_output=True, check=True)
    copy = cluster.connect(database="copy")
    must(copy, "TABLE t")
    lost = [name for name in VIEWS if name not in unread and copy.run(f"TABLE {name}").code]
verdict((unread or lost) and f"views that cannot be read: {unread}; that psql did not load: {lost}")
