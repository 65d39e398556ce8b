"""A lone ADD FOREIGN KEY should check the rows beside the traffic. CONTROL=1 adds it NOT VALID, and then validates it."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, must, verdict

ADD = "ALTER TABLE entries ADD CONSTRAINT owned FOREIGN KEY (account) REFERENCES accounts"
STEPS = [f"{ADD} NOT VALID", "ALTER TABLE entries VALIDATE CONSTRAINT owned"] if os.environ.get("CONTROL") else [ADD]
with Cluster(3, start=["--partitions", 8]) as c, ThreadPoolExecutor(1) as pool:
    admin, writer, longest = c.connect(0), c.connect(1), 0.0
    must(admin, "CREATE TABLE accounts (id int PRIMARY KEY)", "CREATE TABLE entries (id int PRIMARY KEY, account int, n int)")
    for first in range(0, 400_000, 50_000):
        rows = f"FROM generate_series({first}, {first + 49_999}) i"
        must(admin, f"INSERT INTO accounts SELECT i {rows}", f"INSERT INTO entries SELECT i, i, 0 {rows}")
    start, adding = time.time(), pool.submit(must, admin, *STEPS)
    while not adding.done():
        began = time.time()
        must(writer, "UPDATE entries SET n = n + 1 WHERE id = 1")
        longest = max(longest, time.time() - began)
    adding.result()
    took = time.time() - start
verdict(longest > took / 2 and f"a writer waited for {longest:.1f} s of the {took:.1f} s that it took")
