"""Two machines of five are given up, return empty, and restart soon after. CONTROL=1 leaves out the restarts."""
import os
import shutil
import time

from _machines import Machines
from harness import must, verdict

end, problem = time.time() + 55, ""
while time.time() < end and not problem:
    with Machines(5, partitions=10, cores=1) as m:
        must(m.connect(0), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 200)")
        m.must("wait")
        m.kill(3, 4)
        time.sleep(2)
        for node in (3, 4):
            m.must("forget", "--node", f"n{node}", "--accept-data-loss")
        for node, gap in ((3, 0), (4, 0.05)):
            shutil.rmtree(m.dir(node))
            time.sleep(gap)
            m.start(node)
        for node, gap in () if os.environ.get("CONTROL") else ((3, 0.2), (4, 1)):
            time.sleep(gap)
            m.kill(node)
            m.start(node)
        time.sleep(0.5)
        waited = m.control("wait", timeout=15)
        print(waited.returncode, [str(m.connect(node, timeout=2).run("SELECT count(*) FROM t")) for node in m.running()])
        problem = waited.returncode and waited.stderr[-170:]
verdict(problem)
