"""An error that comes of a column's type is a read of the schema.

Seen: a block's literal is refused for an int column. Another makes the column text and finds a table empty. The block then fills that table, and commits.
"""
from harness import *

with Cluster(3, start=["--partitions", 8]) as c:
    a, b = c.connect(0), c.connect(1)
    must(a, "CREATE TABLE t (x int)", "CREATE TABLE refusals (id int PRIMARY KEY)")
    must(b, "BEGIN", "SAVEPOINT s")
    assert b.run("SELECT FROM t WHERE x = 'x'").code == "22P02"
    must(b, "ROLLBACK TO s")
    must(a, "BEGIN", "ALTER TABLE t ALTER x TYPE text", "TABLE refusals", "COMMIT")
    failed = b.run("INSERT INTO refusals VALUES (1)").code or b.run("COMMIT").code
verdict(not failed and "each of two transactions missed what the other did")
