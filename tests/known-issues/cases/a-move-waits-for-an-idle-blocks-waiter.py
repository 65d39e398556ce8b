"""A restarted node should get its partitions back though a client is idle. It does not while a change of schema waits for that client.

The idle block's row is on a node that stays up, in a partition that need not move.
"""
from harness import *

with Cluster(4, start=["--partitions", 16]) as cluster:
    block, change = cluster.connect(), cluster.connect()
    must(block, "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t SELECT generate_series(1, 100), 0")
    must(block, "BEGIN", "UPDATE t SET v = 1 WHERE id = 2")
    cluster.kill(2)
    must(change, "BEGIN READ ONLY; SELECT count(*) FROM t; COMMIT")
    change.send(b"Q", b"CREATE INDEX ON t (v)\0")
    time.sleep(1)
    cluster.control("restart", "--node", 2)
    is_held_up = cluster.control("wait", "--timeout", 20).returncode
    block.close()
    if cluster.control("wait", "--timeout", 30).returncode:
        raise RuntimeError("the cluster is not whole even after the block has ended")
verdict(is_held_up and "the cluster was not whole for 20 s, until the idle block ended")
