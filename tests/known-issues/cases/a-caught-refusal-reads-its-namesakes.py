"""A change of schema should fail only the open transactions whose answers it changes.

Seen: a migration catches duplicate_column for x. Another client makes a table with a column x, and the migration gets 40001.
"""
from harness import *

with Cluster(3, start=["--partitions", 8]) as c:
    a, b = c.connect(0), c.connect(1)
    must(a, "CREATE TABLE t (id int PRIMARY KEY, x int)")
    must(b, "BEGIN", "DO $$BEGIN ALTER TABLE t ADD x int; EXCEPTION WHEN duplicate_column THEN END$$")
    must(a, "CREATE TABLE unrelated (x int)")
    code = b.run("INSERT INTO t VALUES (1, 1)").code or b.run("COMMIT").code
verdict(code and f"the migration got {code}")
