"""Forty clients queue for one row in transaction blocks, and its node is drained. Blocks on other rows should wait only briefly.

With CONTROL=1 no node is drained.
"""

import threading
import time

from _machines import CONTROL, Machines, roles
from harness import must, verdict

stop, waits = threading.Event(), []


def blocks(client, row, hold):
    while not stop.is_set():
        began = time.time()
        client.run("BEGIN")
        client.run(f"UPDATE t SET n = n * 1 + 1 WHERE id = {row} RETURNING n")
        time.sleep(hold)
        client.run("COMMIT")
        if not hold:
            waits.append(time.time() - began)
            time.sleep(0.02)


with Machines(4, partitions=1) as m:
    primary, backup, _ = roles(m)
    must(m.connect(), "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0), (2, 0)")
    threads = [threading.Thread(target=blocks, args=(m.connect(backup), *work), daemon=True) for work in [(1, 0.1)] * 40 + [(2, 0)]]
    for thread in threads:
        thread.start()
    time.sleep(10)
    usual, began = max(waits), time.time()
    waits.clear()
    drained = time.sleep(20) if CONTROL else m.control("drain", "--node", f"n{primary}", timeout=80)
    took = time.time() - began
    stop.set()
    for thread in threads:
        thread.join(20)
    print(f"it took {took:.0f} s; the other row's longest wait was {max(waits):.2f} s, and {usual:.2f} s before")
    verdict(
        drained
        and drained.returncode
        and "the drain had not ended after 80 s"
        or max(waits) > max(1.5, 5 * usual)
        and f"a block on another row waited {max(waits):.1f} s, against {usual:.2f} s, in a drain of {took:.0f} s"
    )
