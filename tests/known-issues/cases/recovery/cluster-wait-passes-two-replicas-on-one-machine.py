"""A node is moved to a machine that has another. `cluster wait` succeeds while the two still share partitions, so the
loss of that one machine then loses acknowledged rows. The control gives the cluster three seconds more."""
import os
import shutil
import time

from _machines import Machines
from harness import must, verdict

for attempt in range(4):
    with Machines(4) as m:
        must(m.connect(0), "CREATE TABLE t (id int PRIMARY KEY)")
        m.must("wait")
        m.kill(3)
        m.start(3, machine="m2")
        must(m.connect(3), "INSERT INTO t SELECT generate_series(1, 1000)")
        time.sleep(3 if os.environ.get("CONTROL") else 0)
        print(m.must("wait"), end="")

        m.kill(2, 3)
        for node in (2, 3):
            shutil.rmtree(m.dir(node))
            m.start(node)
        print(m.control("wait", timeout=10).stderr[-200:], end="")
        result = m.connect(0).run("SELECT count(*) FROM t")
    if result.rows != [("1000",)]:
        verdict(f"`cluster wait` succeeded, one machine lost its disk, and the table answers {result}")
verdict("")
