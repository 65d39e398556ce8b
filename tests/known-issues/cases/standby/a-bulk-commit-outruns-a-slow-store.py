"""One client updates 2 MB at a time, and the store takes 3 MB a second. Its answers should wait for the store, so that no gap is left.
WAY=block: it sends BEGIN, UPDATE and COMMIT one by one. WAY=elsewhere: one message first notes its progress, and the rows share one key of distribution.
The control sends the UPDATE alone."""
import os
import threading
import time

from _nodes import CONTROL
from _s3 import PLACE, Store, instant, need, tool, within
from harness import Cluster, must, verdict

way, link = os.environ.get("WAY", "elsewhere"), threading.Lock()
UPDATE = "UPDATE t SET pad = gen_random_bytes(1000) || gen_random_bytes(1000)" + " WHERE tenant = 7" * (way == "elsewhere")
steps = [UPDATE] if CONTROL else {"block": ["BEGIN", UPDATE, "COMMIT"], "elsewhere": [f"UPDATE job SET at = now() WHERE id = 1; {UPDATE}"]}[way]


def pace(count):
    with link:
        time.sleep(count / 3e6)


with Store() as s3, Cluster(3, ["--partitions", 12], ["--cores", "1"], memory="256MiB") as c:
    a = c.connect(timeout=100)
    must(a, "CREATE EXTENSION pgcrypto", "CREATE TABLE t (tenant int, id int, v int, pad bytea, PRIMARY KEY (tenant, id))", "CREATE TABLE job (id int PRIMARY KEY, at timestamptz)",
         "INSERT INTO job VALUES (1)", *(f"INSERT INTO t VALUES ({7 if way == 'elsewhere' else i}, {i}, 0, '\\x{os.urandom(2000).hex()}')" for i in range(1000)))
    need("backup", c, "--to", PLACE, "--continuous")
    s3.pace, began, times = pace, time.time(), []
    while time.time() < began + 50:
        if any(a.run(it).code for it in steps):
            print("refused", end=" ")
            time.sleep(2)
        times.append(time.strftime("%Y-%m-%d %H:%M:%S+00", time.gmtime()))
        time.sleep(0.1)
    s3.pace, end = lambda _: None, instant()
    within(40, lambda: tool("restore", None, "--from", PLACE, "--check", "--as-of", end)[0])
    checks = [tool("restore", None, "--from", PLACE, "--check", "--as-of", it) for it in sorted(set(times))[5::10]]
    print(len(times), "updates")
    verdict("\n".join([said for ok, said in checks if not ok][:1]))
