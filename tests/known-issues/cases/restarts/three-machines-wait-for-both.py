"""One node is away for a planned restart, and another crashes. The manual says that the return of either is enough."""

import os
import time

from _machines import Machines
from harness import must, verdict

WRITE = "UPDATE t SET v = v + 1 WHERE id IN ({})".format(",".join(map(str, range(100))))
problems = []
for returning in (0, 1):
    with Machines(4 if os.environ.get("CONTROL") else 3, partitions=12, cores=1) as m:
        must(m.connect(2), "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t SELECT g, 0 FROM generate_series(0, 3999) g")
        m.must("restart", "--node", "n0", "--prepare", "--notice", 0)
        m.kill(0)
        time.sleep(1.5)
        must(m.connect(2), WRITE)
        m.kill(1)
        time.sleep(1)
        m.start(returning)
        time.sleep(10)
        written = m.connect(2, timeout=30).run(WRITE)
        problems += [f"with n{returning} back: {written}"] * bool(written.code)
verdict("; ".join(problems))
