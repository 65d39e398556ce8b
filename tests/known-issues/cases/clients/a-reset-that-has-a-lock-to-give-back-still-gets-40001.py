"""asyncpg's pool raises its reset's error as that of the call, which has committed. Here the sessions hold an advisory
lock when they are reset, and other nodes than theirs are paused or killed. CONTROL=1 takes no lock."""

import collections
import os
import signal
import threading
import time

from harness import Cluster, must, verdict

RESET = "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;"
with Cluster(4, start=["--partitions", 8]) as c:
    must(c.connect(), "CREATE TABLE payments (client int)")
    codes, is_over = collections.Counter(), False

    def client(number):
        link, lock = c.connect(0), "1" if os.environ.get("CONTROL") else f"pg_advisory_lock({number})"
        while not is_over:
            if not link.run(f"SELECT {lock}; INSERT INTO payments VALUES ({number})").code:
                codes[link.run(RESET).code] += 1

    threads = [threading.Thread(target=client, args=(n,)) for n in range(24)]
    [it.start() for it in threads]
    for round in range(12):
        time.sleep(1)
        node = 1 + round % 3
        if round % 2:
            c.kill(node), time.sleep(1.5), c.control("restart", "--node", node)
        else:
            c.signal(node, signal.SIGSTOP), time.sleep(2), c.signal(node, signal.SIGCONT)
        c.control("wait", "--timeout", 8)
        if codes["40001"]:
            break
    is_over = True
    [it.join() for it in threads]
print(f"{round + 1} faults:", dict(codes))
verdict(codes["40001"] and "a pool's reset got 40001 after its caller's payment had committed")
