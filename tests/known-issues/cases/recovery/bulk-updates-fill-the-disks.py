"""Updates of many rows, which add no data, outrun the checkpoints. Nodes fill their disks, exit, and cannot start again.
The control changes the same rows by small statements."""
import os
import time

from _machines import SmallDisks
from harness import must, verdict

ROWS, CHANGED = 300_000, 120_000
STEP = 500 if os.environ.get("CONTROL") else CHANGED

with SmallDisks(3, partitions=256, memory_limit="1500MiB") as m:
    client = m.connect(0)
    must(client, "CREATE TABLE t (id int PRIMARY KEY, v text)")
    for first in range(0, ROWS, 10_000):
        must(client, f"INSERT INTO t SELECT g, repeat('x', 1000) FROM generate_series({first}, {first + 9999}) g")
    print("MiB used of 1024:", m.used_mb())
    until = time.time() + 70
    for turn in range(1, 31):
        for first in range(0, CHANGED, STEP):
            result = client.run(f"UPDATE t SET v = repeat('{turn % 10}', 1000) WHERE id >= {first} AND id < {first + STEP}")
        print(turn, result, m.used_mb())
        if len(m.running()) < 3 or time.time() > until:
            break
    ended = {node: process.poll() for node, process in m.processes.items() if node not in m.running()}
    for node in ended:
        m.start(node)
    time.sleep(8 if ended else 0)
    running = m.running()
verdict(ended and f"after {turn} updates, nodes exited with {ended}. They were started again, and now {running} run")
