"""While the archive is away, a partition takes 8 MB of changes, an eighth of what a node may keep. Then the nodes are drained and restarted in turn.
The manual says that restarts leave no gap. CONTROL=1 leaves out the restarts."""
import shutil
import time
from datetime import UTC, datetime

from _instants import CONTROL, tool
from harness import PORT, Cluster, must, verdict

with Cluster(3, start=["--partitions", 1], flags=["--cores", 1, "--no-splits"]) as cluster:
    place, away, connection = cluster.scratch / "archive", cluster.scratch / "away", cluster.connect()
    must(connection, "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t SELECT generate_series(1, 1000)")
    tool("backup", f"127.0.0.1:{PORT}", "--to", place, "--continuous", check=True)
    place.rename(away)
    time.sleep(3)
    for round in range(8):
        must(connection, f"UPDATE t SET v = repeat('{round}', 1000)")
        time.sleep(0.5)
    instant = datetime.now(UTC).strftime("%F %T.%f+00")
    time.sleep(3)
    if not CONTROL:
        for node in range(3):
            for verb in (["drain", "--node", node], ["stop", "--node", node], ["restart", "--node", node], ["wait"]):
                cluster.control(*verb).check_returncode()
    shutil.rmtree(place, ignore_errors=True)
    away.rename(place)
    until = time.time() + 20
    while (check := tool("restore", "--from", place, "--check", "--as-of", instant)).returncode and time.time() < until:
        time.sleep(1)
    print(cluster.control("status").stdout)
verdict(check.returncode and check.stdout.strip().replace(str(place), "the archive"))
