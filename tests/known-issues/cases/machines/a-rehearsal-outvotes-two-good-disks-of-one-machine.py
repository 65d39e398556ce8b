"""Four nodes run on three machines. Snapshots of all disks run as a test cluster while the real one is stopped.

Two of those disks are then started beside the two good ones, which share a machine. The manual says that two good disks notice this.
With CONTROL=1 each node has a machine of its own.
"""

import time

from _machines import CONTROL, Machines
from harness import must, verdict

with Machines(4, partitions=4, labels=None if CONTROL else ["a", "b", "c", "a"]) as m:
    must(m.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t SELECT generate_series(1, 100), 'real'")
    m.must("wait")
    m.kill(*m.all)
    m.snapshot("real", *m.all)

    m.start(*m.all)
    m.must("wait")
    must(m.connect(), "UPDATE t SET v = 'rehearsed'")
    m.must("wait")
    m.kill(*m.all)

    m.put_back("real", 0, 3)
    m.start(0, 3)
    time.sleep(1)
    m.start(1, 2)
    found = m.served("SELECT v, count(*) FROM t GROUP BY v", 20)
    print("served:", found, "running:", m.running())
    verdict(found and found != [("real", "100")] and f"the test cluster's rows are served: {found}")
