"""One machine dies, and the rebuild is slower than the updates. The survivors keep every update in memory and trim
no log, so they pass their memory limit, fill their disks and exit. The control has the same load, and no death."""
import os
import random
import threading
import time

from _machines import SmallDisks
from harness import must, verdict

ROWS, LIMIT = 16_000, 400


def update(client):
    while client.run(f"UPDATE t SET v = repeat('{random.randrange(10)}', 10000) WHERE id = {random.randrange(ROWS)}").code != "CRASH":
        time.sleep(0.001)


with SmallDisks(4, partitions=16, memory_limit=f"{LIMIT}MiB", rebuild_rate="1MB") as m:
    client = m.connect(0)
    must(client, "CREATE TABLE t (id int PRIMARY KEY, v text)")
    for first in range(0, ROWS, 250):
        must(client, f"INSERT INTO t SELECT g, repeat('x', 10000) FROM generate_series({first}, {first + 249}) g")
    m.must("wait")
    for number in range(9):
        threading.Thread(target=update, args=(m.connect(number % 3),), daemon=True).start()
    if not os.environ.get("CONTROL"):
        m.kill(3)
    most, ended = 0, {}
    for second in range(60):
        time.sleep(1)
        resident = [m.resident_mb(node) for node in range(3)]
        print(second, "memory", resident, "disk", m.used_mb())
        most = max(most, *resident)
        if ended := {node: m.processes[node].poll() for node in range(3) if node not in m.running()}:
            break
verdict((ended or most > LIMIT * 1.15) and f"a node took {most} MiB of its {LIMIT}; survivors that exited: {ended or 'none'}")
