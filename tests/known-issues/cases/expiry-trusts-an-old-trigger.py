"""0.2 does not note who made a trigger, so expiry passes on the arguments of a role that has lost TRIGGER. PREVIOUS_RELEASE names its binary."""
import os, subprocess
from pathlib import Path

import harness
from harness import Cluster, must, verdict

script = Path(__file__).resolve().parents[3] / "scripts/previous-release"
previous = os.environ.get("PREVIOUS_RELEASE") or subprocess.check_output([script, "build"], text=True).strip()

current, harness.BINARY = harness.BINARY, previous
with Cluster(1) as cluster:
    must(cluster.connect(), "CREATE ROLE app", "CREATE TABLE calls (n int)", "CREATE TABLE t AS SELECT now() AS at", "GRANT TRIGGER ON t TO app",
         "CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO calls VALUES (TG_ARGV[0]::int); RETURN OLD; END'", "SET ROLE app",
         "CREATE TRIGGER it AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION take(1)", "RESET ROLE", "REVOKE TRIGGER ON t FROM app")
    cluster.control("stop")
    harness.BINARY = current
    cluster.control("start")
    calls = must(cluster.connect(), "ALTER TABLE t SET (ttl_expiration_expression = 'at')", "SELECT pg_sleep(8)", "TABLE calls")
verdict(calls and "expiry has passed the argument on")
