"""No statement should keep a node from its other clients (promise 6).

Seen: a change to a table of two thousand partitions locks a range for each, without a pause.
"""
from harness import *
import threading

with Cluster(3) as c:
    changer, other, waits, is_over = c.connect(0, timeout=300), c.connect(1, timeout=300), [0], False
    must(changer, "CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY LIST (id)")
    for first in range(0, 2000, 50):
        must(changer, ";".join(f"CREATE TABLE t{n} PARTITION OF t FOR VALUES IN ({n})" for n in range(first, first + 50)))

    def ask():
        while not is_over:
            began = time.time()
            other.run("SELECT 1")
            waits.append(time.time() - began)
            time.sleep(0.02)

    (thread := threading.Thread(target=ask)).start()
    result = changer.run("SET statement_timeout = '30s'; CREATE INDEX ON t (v)")
    is_over = True
    thread.join()
verdict(max(waits) > 0.5 and f"SELECT 1 waited {max(waits):.1f} s beside CREATE INDEX, which gave {result}")
