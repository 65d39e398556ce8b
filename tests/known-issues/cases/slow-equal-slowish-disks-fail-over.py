"""Every node's disk takes 70 ms to sync. Clients pay into one account, and others read balances. No disk is worse than another, so no node may call itself slow.
CONTROL=1 spreads the payments over all partitions."""

import collections
import os
import random
import subprocess
import tempfile
import threading
import time

from _machines import Machines
from harness import must, verdict

SLOW = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { usleep(%d); return 0; }
"""
NODES, ROWS = int(os.environ.get("NODES", "9")), 500 if os.environ.get("CONTROL") else 1
with tempfile.TemporaryDirectory() as folder:
    source = SLOW % (1000 * int(os.environ.get("SYNC_MS", "70")))
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", f"{folder}/slow.so", "-"], input=source, text=True, check=True)
    os.environ["LD_PRELOAD"] = f"{folder}/slow.so"
    with Machines(NODES, partitions=int(os.environ.get("PARTITIONS", "10")), cores=1) as c:
        must(c.connect(0), "CREATE TABLE accounts (id int PRIMARY KEY, n int)", "INSERT INTO accounts SELECT generate_series(1, 500), 0")
        time.sleep(6)
        marks = [len(c.log(node)) for node in range(NODES)]
        until, ends, waits = time.time() + int(os.environ.get("SECONDS_", "25")), collections.Counter(), []

        def pay(link):
            while time.time() < until:
                began = time.time()
                result = link.run(f"UPDATE accounts SET n = n + 1 WHERE id = {random.randint(1, ROWS)}")
                ends[result.code or "ok"] += 1
                waits.append(round(time.time() - began, 2))

        def look(link):
            while time.time() < until:
                link.run(os.environ.get("LOOK", "SELECT n FROM accounts WHERE id = %d") % random.randint(2, 500))
                time.sleep(float(os.environ.get("PACE", "0.02")))

        threads = [threading.Thread(target=pay, args=(c.connect(n % NODES),)) for n in range(20)]
        threads += [threading.Thread(target=look, args=(c.connect(node),)) for node in range(NODES)]
        [it.start() for it in threads]
        [it.join() for it in threads]
        lines = sorted(f"{line[:230]} [node-{node}]" for node in range(NODES) for line in c.log(node)[marks[node] :].splitlines())
print(dict(ends), "longest", max(waits), *lines[: int(os.environ.get("LINES_", "0"))], sep="\n")
slow = [it for it in lines if "is slow" in it and "stolen=0ns" in it]
verdict(slow and f"{len(slow)} lines of the logs blame a node: {slow[0]}")
