"""Many clients at once, and the nodes' peaks of memory."""

import collections
import os
import re
import resource
import threading
import time
from pathlib import Path

from harness import must

CONTROL = bool(os.environ.get("CONTROL"))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def peaks(cluster):
    """Each node's highest resident memory so far, in MiB."""
    status = (Path(f"/proc/{cluster.pid(node)}/status").read_text() for node in range(cluster.nodes))
    return [int(re.search(r"VmHWM:\s+(\d+)", text)[1]) // 1024 for text in status]


def documents(cluster, count, size):
    connection = cluster.connect()
    must(connection, "CREATE TABLE docs (id int PRIMARY KEY, n bigint, body text)")
    for id in range(count):
        must(connection, f"INSERT INTO docs VALUES ({id}, 0, repeat('x', {size}))")


def crowd(cluster, clients, seconds, work, until=lambda: False, pause=0.02):
    """Each client calls `work(connection, its number, its turn)` again and again, and pauses after an error. Counts the codes."""
    connections = [cluster.connect(number % cluster.nodes) for number in range(clients)]
    codes, start, stop = collections.Counter(), threading.Barrier(clients + 1), threading.Event()

    def client(number):
        start.wait()
        turn = 0
        while not stop.is_set():
            code = work(connections[number], number, turn).code
            codes[code or "ok"] += 1
            turn += 1
            if code in ("CRASH", "HANG"):
                return
            time.sleep(pause if code else 0)

    threads = [threading.Thread(target=client, args=[number], daemon=True) for number in range(clients)]
    for thread in threads:
        thread.start()
    start.wait()
    end = time.time() + seconds
    while time.time() < end and not until():
        time.sleep(0.05)
    stop.set()
    for thread in threads:
        thread.join()
    for connection in connections:
        connection.close()
    return dict(codes)
