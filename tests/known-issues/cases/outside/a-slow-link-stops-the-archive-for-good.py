"""The link to S3 carries 350 kB a second, and one load writes 14 MB. The archive must catch up in twice the time that those take."""
import os
import socket
import threading
import time

from _s3 import PLACE, Store, cluster, error, instant, need, tool, within
from harness import must, verdict

RATE = 1_000_000 if os.environ.get("CONTROL") else 350_000
with Store() as s3, cluster(1) as source:
    s3.server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    db = source.connect()
    must(db, "CREATE TABLE t (id int PRIMARY KEY, v bytea)")
    need("backup", source, "--to", PLACE, "--continuous")
    link, carried = threading.Lock(), []

    def pace(count):
        with link:
            carried.append(count)
            time.sleep(count / RATE)

    # A short outage gathers the load into one segment, however slow this machine is.
    s3.hook = lambda *_: error(503, "ServiceUnavailable")
    time.sleep(1.5)
    for n in range(140):
        must(db, f"INSERT INTO t VALUES ({n}, '\\x{os.urandom(100_000).hex()}')")
    s3.pace, s3.hook, began = pace, lambda *_: None, time.time()
    after = instant()
    caught_up = within(90, lambda: time.sleep(2) or tool("restore", None, "--from", PLACE, "--check", "--as-of", after)[0])
    figures = f"in {time.time() - began:.0f} s the link carried {sum(carried) / 1e6:.1f} MB, and the archive has {sum(map(len, s3.objects.values())) / 1e6:.1f} MB"
    print(figures, source.control("status").stdout[-600:])
    verdict(not caught_up and f"the archive never catches up: {figures}")
