"""One machine of three is drained and stopped. Other files fill a disk, and the two nodes get SIGTERM in turn.
The space is freed, and all are started. CONTROL=1 leaves the disk alone."""
import contextlib
import os
import signal
import time

from _machines import SmallDisks
from harness import must, verdict


def stop(node):
    m.signal(node, signal.SIGTERM)
    return m.processes[node].wait()


SmallDisks.size = "200m"
with SmallDisks(3, partitions=6, cores=1) as m:
    must(m.connect(0), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 60)")
    m.must("drain", "--node", "n2")
    for node in (2, 0):
        stop(node)
        time.sleep(3)
    with contextlib.suppress(OSError), open(m.dir(1) / "junk", "wb", 0) as junk:
        while not os.environ.get("CONTROL"):
            junk.write(bytes(1 << 20))
    time.sleep(3)
    print("n1 exits with", stop(1))
    (m.dir(1) / "junk").unlink()
    for node in range(3):
        m.start(node)
    time.sleep(1)
    started = m.control("wait", timeout=15)
verdict(started.returncode and started.stderr[-170:])
