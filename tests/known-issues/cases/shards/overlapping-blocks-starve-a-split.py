"""Partitions split while blocks of six seconds overlap on one table. Some partition must split, and lone updates of another table must not wait for the blocks.
CONTROL=1 has the same blocks and rows, and no split."""
import os
import threading
import time

from harness import Cluster, must, verdict

waits, stop = [], threading.Event()

def blocks(client, number):
    time.sleep(number * 0.75)
    while not stop.is_set():
        client.run("BEGIN")
        client.run(f"UPDATE cases SET v = v + 1 WHERE k IN {tuple(range(number * 30, number * 30 + 30))}")
        stop.wait(6)
        client.run("COMMIT")

def payments(client, key):
    while not stop.wait(0.05):
        began = time.time()
        client.run(f"UPDATE wallets SET v = v + 1 WHERE k = {key}")
        waits.append(time.time() - began)

with Cluster(3, start=["--partitions", 12], flags=["--cores", 2, "--split-size", "1GB" if os.environ.get("CONTROL") else "1MB"]) as c:
    admin = c.connect()
    for table in "cases", "wallets":
        must(admin, f"CREATE TABLE {table} (k int PRIMARY KEY, v int)", f"INSERT INTO {table} SELECT g, 0 FROM generate_series(0, 999) g")
    must(admin, "CREATE TABLE history (k int PRIMARY KEY, note text)")
    threads = [threading.Thread(target=work, args=[c.connect(n % 3), n], daemon=True) for work, count in [(blocks, 8), (payments, 30)] for n in range(count)]
    for thread in threads:
        thread.start()
    time.sleep(6)
    for n in range(0, 20000, 1000):
        must(admin, f"INSERT INTO history SELECT g, repeat(md5(g::text), 32) FROM generate_series({n}, {n + 999}) g")
    time.sleep(45)
    partitions = must(admin, "SELECT count(*) FROM shardline_partitions")[0][0]
    stop.set()
    for thread in threads:
        thread.join()
print(f"the longest of {len(waits)} updates of another table took {max(waits):.2f} s; {partitions} partitions")
problems = ["no partition split in 45 s"] * (partitions == "12" and not os.environ.get("CONTROL"))
problems += [f"updates of another table waited up to {max(waits):.2f} s"] * (max(waits) > 0.6)
verdict("; ".join(problems))
