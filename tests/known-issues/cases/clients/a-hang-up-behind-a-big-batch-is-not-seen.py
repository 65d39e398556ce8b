"""A client sends a COPY of 1.4 MB, which waits for a lock, and hangs up. CONTROL=1 sends 23 kB."""

import os
import time

from harness import Cluster, must, verdict

ROWS = 100 if os.environ.get("CONTROL") else 6000

with Cluster(3) as cluster:
    holder, client, watcher = map(cluster.connect, range(3))
    must(holder, "CREATE TABLE fares (id int PRIMARY KEY, note text)", "BEGIN", "INSERT INTO fares VALUES (1, '')")
    ((pid,),) = must(client, "SELECT pg_backend_pid()")
    client.send(b"Q", b"COPY fares FROM STDIN\0")
    assert client.receive()[0] == b"G"
    client.send(b"d", "".join(f"{id}\t{'x' * 230}\n" for id in range(ROWS // 2)).encode())
    for id in range(ROWS // 2, ROWS):
        client.send(b"d", f"{id}\t{'x' * 230}\n".encode())
    client.send(b"c")
    time.sleep(0.5)
    client.close()
    time.sleep(10)
    is_there = must(watcher, f"SELECT FROM pg_stat_activity WHERE pid = {pid}")
    must(holder, "ROLLBACK")
    time.sleep(2)
    count = int(must(watcher, "SELECT count(*) FROM fares")[0][0])
    verdict((is_there or count) and f"10 s after the hang-up its session was still there, and it then committed {count} rows")
