"""Release 0.3, which SHARDLINE_OLDER names, changes a float to a numeric under a check. In PostgreSQL the check still multiplies floats."""
import os

os.environ["SHARDLINE_PREVIOUS"] = os.environ["SHARDLINE_OLDER"]

from _releases import OldCluster
from harness import must, verdict

with OldCluster(1) as c:
    must(c.connect(), "CREATE TABLE t (v float8 CHECK (v * 3 > 0.3))", "ALTER TABLE t ALTER v TYPE numeric")
    c.all_at_once()
    result = c.connect().run("INSERT INTO t VALUES (0.1)")
verdict(result.code and f"the check refuses what PostgreSQL's accepts: {result}")
