"""900 clients each send a costly second statement in a block, and resend it after 1.5 s. Each try should be answered or refused in that time.
CONTROL=1 sends it as the block's first."""
import collections
import contextlib
import os
import resource
import threading
import time

from harness import Cluster, verdict

COSTLY = "SELECT count(*) FROM generate_series(1, 1000000) g WHERE g % 7 = 0"
STEPS = ["BEGIN", *([] if os.environ.get("CONTROL") else ["SELECT now()"]), COSTLY, "COMMIT"]
codes = collections.Counter()


def ask():
    while time.time() < end:
        with contextlib.suppress(OSError):
            client = cluster.connect(timeout=1.5)
            codes[next(filter(None, (client.run(step).code for step in STEPS)), "ok")] += 1
            client.close()


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Cluster(1, flags=["--cores", 1]) as cluster:
    end, clients = time.time() + 15, [threading.Thread(target=ask) for _ in range(900)]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
verdict(codes["HANG"] > codes.total() / 2 and f"most tries were neither answered nor refused: {dict(codes)}")
