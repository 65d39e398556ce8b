"""A block that uses one row is in no deadlock with a change of that row's table.

Seen: the change waits for the block as it commits. The block has read the catalog, so its slow statement is run again for three other changes. It then waits to hold them all off, and the change gets 40P01.
"""
import itertools
from concurrent.futures import ThreadPoolExecutor

from harness import *

with Cluster(3, start=["--partitions", 8]) as c, ThreadPoolExecutor() as pool:
    block, migration = c.connect(0), c.connect(1)
    must(block, "CREATE TABLE a (id int PRIMARY KEY, n int)", "INSERT INTO a VALUES (1, 0)")
    must(block, "BEGIN", "SELECT FROM pg_class WHERE relname = 'u'", "UPDATE a SET n = 1")
    must(migration, "BEGIN", "ALTER TABLE a ADD m int")
    altered = pool.submit(migration.run, "COMMIT")
    time.sleep(0.4)
    step = pool.submit(block.run, "SELECT pg_sleep(0.25); UPDATE a SET n = 2")
    for n in itertools.takewhile(lambda _: not step.done(), itertools.count()):
        pool.submit(must, c.connect(2), f"CREATE TABLE w{n} ()")
        time.sleep(0.08)
    codes = [step.result().code or block.run("COMMIT").code, altered.result().code]
verdict("40P01" in codes and "a block and a change that waited for it were in a deadlock")
