"""A read of an object's absence should have a place in the serial order.

Seen: between two statements of a block, a new table in an earlier schema of the path hides the one that the block has read.
The block reads both under one name, and commits.
"""
from harness import *

with Cluster(3, start=["--partitions", 8]) as c:
    a, b = c.connect(0), c.connect(1)
    must(a, "CREATE SCHEMA front", "CREATE TABLE t AS SELECT 1 x", "CREATE TABLE seen (x int)")
    must(b, "SET search_path = front, public", "BEGIN", "INSERT INTO seen TABLE t")
    must(a, "CREATE TABLE front.t AS SELECT 2 x")
    b.run("INSERT INTO seen TABLE t")
    b.run("COMMIT")
    seen = must(a, "SELECT DISTINCT x FROM seen")
verdict(len(seen) > 1 and "one transaction read two tables under one name")
