"""S3 answers 503 SlowDown beyond some rate. A restore must slow down, and not give up."""
import os
import threading
import time

from _s3 import PLACE, Store, cluster, error, need, tool
from harness import must, verdict

RATE = 10**6 if os.environ.get("CONTROL") else 20
with Store() as s3, cluster(3) as source, cluster(3, 5) as target:
    must(source.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 1000)")
    need("backup", source, "--to", PLACE, "--continuous")
    time.sleep(30)
    need("backup", source, "--to", PLACE, "--stop")
    lock, bucket = threading.Lock(), {"tokens": RATE, "at": time.time(), "served": 0}

    def throttle(*_):
        with lock:
            now = time.time()
            bucket.update(tokens=min(RATE, bucket["tokens"] + (now - bucket["at"]) * RATE), at=now)
            if bucket["tokens"] < 1:
                return error(503, "SlowDown")
            bucket.update(tokens=bucket["tokens"] - 1, served=bucket["served"] + 1)

    s3.hook = throttle
    for attempt in range(3):
        began, bucket["served"] = time.time(), 0
        restored, said = tool("restore", target, "--from", PLACE)
        print(f"after {time.time() - began:.1f} s and {bucket['served']} answers: {said[:420]}")
        if restored:
            break
    verdict(not restored and f"three restores in a row gave up: {said[-200:]}")
