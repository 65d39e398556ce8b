"""Four clients update 50,000 rows at a time, and add no data. One node gets an empty disk. The others must hold
their writers, and not fill their disks. CONTROL=1 restarts that node with its disk. DISK and ROWS set the sizes."""
import contextlib
import os
import shutil
import threading
import time

from _machines import SmallDisks
from harness import must, verdict

SmallDisks.size, ROWS = os.environ.get("DISK", "1g"), int(os.environ.get("ROWS", "230_000"))


def update(first):
    with contextlib.suppress(OSError):
        client = m.connect(0)
        while not done.is_set():
            if client.run(f"UPDATE t SET n = n + 1, v = repeat((n % 10)::text, 1000) WHERE id >= {first} AND id < {first + 50_000}").code:
                time.sleep(0.5)


with SmallDisks(3, memory_limit="2500MiB") as m:
    client, done = m.connect(0), threading.Event()
    must(client, "CREATE TABLE t (id int PRIMARY KEY, n int, v text)")
    for first in range(0, ROWS, 5000):
        must(client, f"INSERT INTO t SELECT g, 0, repeat('x', 1000) FROM generate_series({first}, {first + 4999}) g")
    print("MiB used:", m.used_mb())
    for first in range(0, 200_000, 50_000):
        threading.Thread(target=update, args=[first], daemon=True).start()
    time.sleep(8)
    for turn in range(1, 6):
        m.kill(2)
        if not os.environ.get("CONTROL"):
            shutil.rmtree(m.dir(2) / "log")
        m.start(2)
        for _ in range(8):
            if (is_whole := not m.control("wait", timeout=5).returncode) or len(m.running()) < 3:
                break
        print(turn, is_whole, m.used_mb())
        if not is_whole:
            break
    done.set()
    ended = {node: process.poll() for node, process in m.processes.items() if node not in m.running()}
    for node in ended:
        print(m.log(node).splitlines()[-1])
        m.start(node)
    time.sleep(5 if ended else 0)
    running = m.running()
verdict(ended and f"in rebuild {turn}, nodes exited with {ended}. They were started again, and now {running} run")
