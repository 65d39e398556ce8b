"""A wait for a lock that one open transaction keeps is no overload. Eight blocks take turns at a row, and one then
keeps it for 2.5 s. 250 blocks come to it as the second row of their first message.
CONTROL=1: no blocks took turns before."""

import collections
import os
import threading
import time

from harness import Cluster, must, verdict

LOCK = "UPDATE accounts SET owner = 1 WHERE id = {};"
with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as c:
    holder, codes, is_held = c.connect(), [], threading.Event()
    must(holder, "CREATE TABLE accounts (id int PRIMARY KEY, owner int)")
    must(holder, "INSERT INTO accounts SELECT generate_series(0, 250), 0")

    def clerk(link):
        while not is_held.is_set():
            must(link, "BEGIN", LOCK.format(0))
            time.sleep(0.12)
            must(link, "COMMIT")

    def payer(link, own):
        is_held.wait()
        codes.append(link.run("BEGIN;" + LOCK.format(own) + LOCK.format(0)).code or "ok")
        link.run("COMMIT")

    threads = [threading.Thread(target=payer, args=(c.connect(n % 3), n)) for n in range(1, 251)]
    if not os.environ.get("CONTROL"):
        threads += [threading.Thread(target=clerk, args=(c.connect(n % 3),)) for n in range(8)]
    [it.start() for it in threads]
    time.sleep(4)
    must(holder, "BEGIN", LOCK.format(0))
    is_held.set()
    time.sleep(2.5)
    must(holder, "COMMIT")
    [it.join() for it in threads]
print(dict(collections.Counter(codes)))
verdict("40001" in codes and f"{codes.count('40001')} of 250 were refused behind one open transaction")
