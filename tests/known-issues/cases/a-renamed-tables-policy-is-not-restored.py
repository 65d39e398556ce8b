"""A table is renamed to an alias that its policy's subquery uses. A backup must still be able to restore that policy."""
from _nodes import tool
from harness import Cluster, must, verdict

with Cluster(1) as c:
    must(c.connect(), "CREATE TABLE t (who text); CREATE TABLE members (name text)",
         "CREATE POLICY own ON t USING (EXISTS (SELECT FROM members m WHERE m.name = who))", "ALTER TABLE t RENAME TO m")
    done = tool("backup", "--to", c.scratch / "backup", f"127.0.0.1:{c.port}")
verdict(done.returncode and done.stderr)
