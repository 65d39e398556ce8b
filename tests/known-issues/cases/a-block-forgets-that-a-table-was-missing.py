"""A read of an object's absence should have a place in the serial order.

Seen: a function in a block is told that a table does not exist. The block goes back to a savepoint, and then reads that table.
"""
from harness import *

with Cluster(3, start=["--partitions", 8]) as c:
    a, b = c.connect(0), c.connect(1)
    must(a, "CREATE TABLE seen (x int)")
    must(b, "BEGIN", "SAVEPOINT s")
    missing = b.run("DO $$BEGIN PERFORM FROM t; END$$").code
    must(b, "ROLLBACK TO s")
    must(a, "CREATE TABLE t AS SELECT 1 x")
    b.run("INSERT INTO seen TABLE t")
    b.run("COMMIT")
    seen = must(a, "TABLE seen")
verdict(missing and seen and "one transaction found a table missing, and then read it")
