"""NOWAIT fails with 55P03 in about 20 ms, and SKIP LOCKED leaves a locked row out, however many others wait for that row.

CONTROL=1 has 4 writers of the row in place of 200.
"""

import os
import statistics
import threading
import time

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster:
    db, is_over, wrong = cluster.connect(), threading.Event(), []
    must(db, "CREATE TABLE accounts (id int PRIMARY KEY, n int)", "INSERT INTO accounts VALUES (1, 0)")

    def write(client):
        while not is_over.is_set():
            if client.run("UPDATE accounts SET n = n * 1 + 1 WHERE id = 1; SELECT pg_sleep(0.01)").code:
                time.sleep(0.05)

    def timed(query):
        began = time.time()
        return db.run(query).code, time.time() - began

    writers = [threading.Thread(target=write, args=(cluster.connect(it % 3),)) for it in range(4 if os.environ.get("CONTROL") else 200)]
    for writer in writers:
        writer.start()
    time.sleep(2)
    usual = statistics.median(timed("SET LOCAL lock_timeout = '20ms'; SELECT FROM accounts WHERE id = 1 FOR UPDATE")[1] for _ in range(9))
    for clause in ("NOWAIT", "SKIP LOCKED"):
        codes, times = zip(*(timed(f"SELECT FROM accounts WHERE id = 1 FOR UPDATE {clause}") for _ in range(9)))
        print(clause, codes, f"{statistics.median(times):.3f} s, beside {usual:.3f} s under a lock_timeout of 20 ms")
        if statistics.median(times) > usual + 0.12:
            wrong.append(f"{clause} waits {statistics.median(times):.2f} s, and got 40001 {codes.count('40001')} times in 9")
    is_over.set()
    for writer in writers:
        writer.join()
verdict("; ".join(wrong))
