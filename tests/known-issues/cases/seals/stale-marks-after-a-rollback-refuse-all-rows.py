"""Two upgraded nodes crash while the third is down. The cluster goes back to 0.4, becomes whole, and takes writes.
It is then stopped by SIGTERM and started on this release. CONTROL=1 has SIGTERM in place of the crash."""
import os
import signal
import time

import _machines
from harness import BINARY, must, verdict

OLD = os.environ["OLD"]  # A binary of 0.4.


def stop(*nodes):
    for node in nodes:
        m.signal(node, signal.SIGTERM)
    for node in nodes:
        m.processes[node].wait()


def start(binary, *nodes):
    _machines.BINARY = binary
    for node in nodes:
        m.start(node)
    time.sleep(1)
    return m.control("wait", timeout=15)


_machines.BINARY = OLD
with _machines.Machines(3, partitions=6, cores=1) as m:
    must(m.connect(0), "CREATE TABLE t (id int PRIMARY KEY)")
    for node in range(3):
        stop(node)
        start(BINARY, node).check_returncode()
    stop(2)
    time.sleep(4)
    (stop if os.environ.get("CONTROL") else m.kill)(0, 1)
    start(OLD, 0, 1, 2).check_returncode()
    must(m.connect(0), "INSERT INTO t SELECT generate_series(1, 60)")
    m.must("wait")
    stop(0, 1, 2)
    started = start(BINARY, 0, 1, 2)
verdict(started.returncode and started.stderr[-170:])
