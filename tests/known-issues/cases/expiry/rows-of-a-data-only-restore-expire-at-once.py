"""Rows have expired too soon, and are put back from a dump of INSERTs by pg_restore --data-only. They should stay, or the operator be told.

A restore that brings the schema pauses the table. CONTROL=1 pauses it by hand.
"""

import glob
import os
import subprocess
import time

from harness import PORT, Cluster, must, verdict

tools = max(glob.glob("/usr/lib/postgresql/*/bin"))


def tool(name, *words):
    return subprocess.run(
        [f"{tools}/{name}", "-h", "127.0.0.1", "-p", str(PORT), "-U", "shardline", "-d", "shardline", *words],
        capture_output=True,
        text=True,
        check=False,
    )


def rows_after(client, seconds, goal):
    until = time.time() + seconds
    while (left := int(must(client, "SELECT count(*) FROM fares")[0][0])) != goal and time.time() < until:
        time.sleep(0.5)
    return left


with Cluster(3, start=["--partitions", 4], flags=["--cores", 1]) as c:
    client, dump = c.connect(), str(c.scratch / "dump")
    must(
        client,
        "CREATE TABLE fares (id int PRIMARY KEY, at timestamptz) WITH (ttl_expiration_expression = 'at')",
        "INSERT INTO fares SELECT generate_series(1, 100), now() + interval '8 s'",
    )
    assert tool("pg_dump", "-Fc", "--inserts", "-f", dump).returncode == 0
    assert rows_after(client, 60, 0) == 0, "the rows did not expire"
    if os.environ.get("CONTROL"):
        must(client, "SELECT shardline_pause_expiry('fares')")
    restored = tool("pg_restore", "--data-only", dump)
    if restored.returncode or restored.stderr:
        verdict("")
    began = time.time()
    left = rows_after(client, 40, 0)
    verdict(left < 100 and f"pg_restore succeeded without a word, and {time.time() - began:.0f} s later {left} of its 100 rows are left")
