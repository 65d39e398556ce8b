"""A change of schema should fail only the open transactions whose answers it changes.

Seen: a block joins pg_class to a table of its own, with no filter on pg_class. Another makes a table that the join does not match, and the block gets 40001.
So does one whose function has caught a bad literal in its own text.
"""
from harness import *

READS = [
    "SELECT relkind FROM watched JOIN pg_class ON relname = name",
    "DO $$BEGIN PERFORM 'x'::int; EXCEPTION WHEN others THEN END$$",
]
failed = []
with Cluster(3, start=["--partitions", 8]) as c:
    a, b = c.connect(0), c.connect(1)
    must(a, "CREATE TABLE watched (name text PRIMARY KEY)", "INSERT INTO watched VALUES ('watched')")
    for number, read in enumerate(READS):
        must(b, "BEGIN", read)
        must(a, f"CREATE TABLE unrelated{number} (x int)")
        if b.run(f"INSERT INTO watched VALUES ('other{number}')").code or b.run("COMMIT").code:
            failed.append(read)
        b.run("ROLLBACK")
verdict(failed and f"a new table that changed none of their answers failed blocks after {failed}")
