"""A listener and the holder of an advisory lock are on a node that is cut off from the other two. CONTROL=1 makes no cut."""

import os
import select
import time

from _cut import Nodes
from harness import must, verdict

SECONDS = int(os.environ.get("SECONDS_CUT", "45"))

with Nodes() as nodes:
    listener, holder, other = nodes.connect(2, timeout=15), nodes.connect(2, timeout=15), nodes.connect(0)
    must(listener, "LISTEN jobs")
    must(holder, "SELECT pg_advisory_lock(7)")
    if not os.environ.get("CONTROL"):
        nodes.cut()
    time.sleep(2)
    must(other, "NOTIFY jobs")
    is_taken = must(other, "SELECT pg_try_advisory_lock(7)") == [("t",)]
    time.sleep(SECONDS)
    is_quiet = lambda connection: not select.select([connection.socket], [], [], 0)[0]
    problems = ["the listener was neither notified nor closed"] * is_quiet(listener)
    if is_taken and is_quiet(holder):
        problems.append(f"the lock's former holder was still open, and its pings gave {[holder.run(it) for it in (';', 'SELECT 1')]}")
    verdict(problems and f"after {SECONDS} s, " + "; ".join(problems))
