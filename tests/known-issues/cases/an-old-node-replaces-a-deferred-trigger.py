"""During an upgrade, a node of 0.2 replaces a deferred trigger's function, and gives it NULL for a column that it now reads. PREVIOUS_RELEASE names its binary."""
import os, subprocess
from pathlib import Path

import harness
from harness import Cluster, must, verdict

script = Path(__file__).resolve().parents[3] / "scripts/previous-release"
previous = os.environ.get("PREVIOUS_RELEASE") or subprocess.check_output([script, "build"], text=True).strip()
function = "CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (%s); RETURN NULL; END'"

current, harness.BINARY = harness.BINARY, previous
with Cluster(3) as cluster:
    must(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY, fare int, n int)", "CREATE TABLE log (n int)", function % "NEW.id",
         "INSERT INTO t SELECT generate_series(1, 10), 5, 0",
         "CREATE CONSTRAINT TRIGGER it AFTER UPDATE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()")
    harness.BINARY = current
    cluster.kill(0)
    cluster.control("restart", "--node", 0).check_returncode()
    cluster.control("wait").check_returncode()
    client = cluster.connect(1)
    for id in range(1, 11):
        for statement in [function % "NEW.id", "BEGIN", f"UPDATE t SET n = n + 1 WHERE id = {id}", function % "OLD.fare", "COMMIT"]:
            client.run(statement)
    lacking = must(client, "SELECT 1 FROM log WHERE n IS NULL")
verdict(lacking and f"{len(lacking)} of 10 calls saw no fare")
