"""One machine of three is drained. The others get SIGTERM in the ORDER given, the second GAP seconds after the first has ended.
All three are then restarted, which must be enough. With CONTROL=1 the gap is 2 s."""
import os
import signal
import time

from _by_hand import CONTROL, Nodes
from harness import must, verdict

with Nodes("db") as c:
    must(c.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 200)")
    assert c.control("drain", "--node", "db0")[0]
    time.sleep(2)
    for node in map(int, os.environ.get("ORDER", "210")):
        c.signal(node, signal.SIGTERM), c.running[node].wait()
        time.sleep(2 if CONTROL else float(os.environ.get("GAP", "0")))
    [c.start(it) for it in range(3)], time.sleep(1)
    ok, said = c.control("wait", "--timeout", os.environ.get("WAIT", "30"))
    verdict(not ok and said.splitlines()[-1])
