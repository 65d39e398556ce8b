"""Four clients update rows, and add no data. One node gets an empty disk. No other files are on the disks. The cluster
must become whole, at the latest when the clients stop. CONTROL=1 lets nobody write. DISK and ROWS set the sizes."""
import contextlib
import os
import random
import shutil
import threading
import time

from _machines import SmallDisks
from harness import must, verdict

SmallDisks.size, ROWS = os.environ.get("DISK", "400m"), int(os.environ.get("ROWS", "60_000"))


def update(first):
    with contextlib.suppress(OSError):
        client = m.connect(0, timeout=100)
        while not done.is_set() and not os.environ.get("CONTROL"):
            last = first + random.choice([500, 5000, 15_000])
            if client.run(f"UPDATE t SET n = n + 1, v = repeat((n % 10)::text, 1000) WHERE id >= {first} AND id < {last}").code:
                time.sleep(0.5)


with SmallDisks(3, partitions=int(os.environ.get("PARTITIONS", "4")), cores=1, memory_limit="2500MiB") as m:
    client, done = m.connect(0), threading.Event()
    must(client, "CREATE TABLE t (id int PRIMARY KEY, n int, v text)")
    for first in range(0, ROWS, 5000):
        must(client, f"INSERT INTO t SELECT g, 0, repeat('x', 1000) FROM generate_series({first}, {first + 4999}) g")
    for first in range(0, ROWS, ROWS // 4):
        threading.Thread(target=update, args=[first], daemon=True).start()
    for turn in range(1, 6):
        time.sleep(4)
        victim = 1 + turn % 2
        m.kill(victim)
        shutil.rmtree(m.dir(victim) / "log")
        m.start(victim)
        time.sleep(12)
        is_whole = not m.control("wait", timeout=30).returncode
        print(turn, victim, is_whole, "MiB:", m.used_mb(), "times full:", [m.log(it).count("has no room") for it in range(3)])
        if not is_whole:
            break
    done.set()
    waited = m.control("wait", timeout=30)
    if waited.returncode:
        print(m.control("status").stdout, "running:", m.running())
        with contextlib.suppress(OSError, RuntimeError):
            print(m.connect(0, timeout=5).run("UPDATE t SET n = 0 WHERE id < 50"))
        for node in range(3):
            print(node, [line[:110] for line in m.log(node).splitlines() if "the log" in line][-2:])
        m.kill(victim)
        m.start(victim)
        time.sleep(5)
        print("after a restart:", m.control("wait", timeout=15).stderr[-200:], m.running(), m.used_mb())
verdict(waited.returncode and f"after rebuild {turn}, the idle cluster does not become whole")
