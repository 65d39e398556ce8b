"""Release 0.6 leaves an object to a dropped role in a second database. The new release's backup must restore it.

SHARDLINE_PREVIOUS names a build of 0.6. WHAT=table or WHAT=policy; ONLY=1 saves that database alone. CONTROL=1 leaves out the race.
"""

import os
import subprocess
import threading

import harness
from harness import BINARY, PORT, Cluster, must, verdict

change = {"table": "ALTER TABLE cards OWNER TO reports", "policy": "CREATE POLICY p ON cards TO reports USING (true)"}[
    os.environ.get("WHAT", "policy")
]
only = ["--database", "lyon"] * bool(os.environ.get("ONLY"))
harness.BINARY = os.environ["SHARDLINE_PREVIOUS"]
with Cluster(1) as cluster:
    must(cluster.connect(), "CREATE ROLE reports", "CREATE ROLE app", "CREATE DATABASE lyon")
    first, second = cluster.connect(database="lyon"), cluster.connect(database="lyon")
    must(
        first,
        "CREATE TABLE cards (id int PRIMARY KEY)",
        "INSERT INTO cards VALUES (1)",
        "GRANT SELECT ON cards TO app",
        "BEGIN",
        "DROP ROLE reports",
        "CREATE ROLE reports",
    )
    (commit := threading.Timer(0.5, must, [first, "COMMIT"])).start()
    if os.environ.get("CONTROL"):
        commit.join()
    print(second.run(change))
    commit.join()
    cluster.control("stop")
    harness.BINARY = BINARY
    started = cluster.control("start", *cluster._words)
    print(started.returncode, started.stderr.strip(), os.readlink(f"/proc/{cluster.pid(0)}/exe"))
    with Cluster(1, port=PORT + 10) as empty:
        if only:
            must(empty.connect(), "CREATE DATABASE lyon", "CREATE ROLE app", "CREATE ROLE reports")
        for words in (
            ["backup", "--to", cluster.scratch / "b", f"127.0.0.1:{PORT}"],
            ["restore", "--from", cluster.scratch / "b", f"127.0.0.1:{empty.port}"],
        ):
            done = subprocess.run([BINARY, *words, *only], capture_output=True, text=True, check=False)
            print(words[0], done.returncode, done.stderr.strip())
        restored = empty.connect(database="lyon").run("SET ROLE app; TABLE cards")
verdict((done.returncode or not restored.rows) and f"the restore ended with {done.returncode}, and the application gets: {restored}")
