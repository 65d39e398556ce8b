"""Deletes from a table are audited, and its rows expire. The audit log must have a line for that."""
import os
import time

from _audit import audit_lines
from harness import Cluster, must, verdict

with Cluster(1, flags=["--cores", 1, "--audit-log"], memory="256MiB") as cluster:
    admin = cluster.connect()
    ends = "now() + interval '1 day'" if os.environ.get("CONTROL") else "now()"
    must(admin, "CREATE ROLE shardline_audit",
         "CREATE TABLE cards (id int PRIMARY KEY, ends timestamptz) WITH (ttl_expiration_expression = 'ends')",
         "GRANT DELETE ON cards TO shardline_audit", f"INSERT INTO cards SELECT i, {ends} FROM generate_series(1, 100) i")
    if os.environ.get("CONTROL"):
        must(admin, "DELETE FROM cards")
    deadline = time.time() + 90
    while must(admin, "SELECT count(*) FROM cards") != [("0",)]:
        assert time.time() < deadline, "the rows did not expire"
        time.sleep(0.5)
    logged = [line for line in audit_lines(cluster) if line["event"] != "ddl" and line.get("object") == "public.cards"]
    verdict(not logged and "all 100 rows of a table whose deletes are audited were deleted, and the log has no line for it")
