"""If the original's nodes have restarted some 20 times in all, each failover in a restored cluster gives its clients 08007."""
import collections
import itertools
import os
import signal
import threading
import time

from _archive import archive, do, sql
from harness import PORT, Cluster, must, verdict

SMALL, ids = {"start": ["--partitions", 12], "flags": ["--cores", 2]}, itertools.count()


def restart(c, times):
    for _ in range(0 if os.environ.get("CONTROL") else times):
        for node in range(3):
            must(c.connect(node), *(f"INSERT INTO t VALUES ({next(ids)})" for _ in range(100)))
        c.control("stop"), c.control("start")


def errors_in_a_failover(c):
    """Of single statements, which are sent to the two nodes that stay up."""
    errors, end = collections.Counter(), time.time() + 4

    def insert(k):
        while time.time() < end:
            if (result := k.run(f"INSERT INTO t VALUES ({next(ids)})")).code:
                errors[f"{result} (detail: {result.detail})"] += 1
            time.sleep(0.005)

    clients = [threading.Thread(target=insert, args=(c.connect(n % 2),)) for n in range(12)]
    [it.start() for it in clients]
    time.sleep(1), c.signal(2, signal.SIGSTOP), time.sleep(0.1), c.kill(2)
    [it.join() for it in clients]
    return dict(errors)


with Cluster(3, **SMALL) as c, Cluster(3, port=PORT + 5, **SMALL) as new:
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY)")
    restart(c, 9), time.sleep(25), restart(c, 2), time.sleep(13)
    do("restore", sql(new), "--from", archive(c))
    assert not errors_in_a_failover(c)
    errors = errors_in_a_failover(new)
    verdict(errors and f"one machine's failure gave no error in the original, and in the restored cluster {errors}")
