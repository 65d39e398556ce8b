"""Each block reads a row of its own, pauses while the partitions split, and updates that row. Nobody else uses the table, so all must commit.
CONTROL=1 loads the same rows, with no split."""
import os
import time

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 12], flags=["--cores", 2, "--split-size", "1GB" if os.environ.get("CONTROL") else "1MB"]) as c:
    admin = c.connect()
    must(admin, "CREATE TABLE wallets (k int PRIMARY KEY, v int)", "INSERT INTO wallets SELECT g, 0 FROM generate_series(0, 99) g")
    must(admin, "CREATE TABLE history (k int PRIMARY KEY, note text)")
    clients = [c.connect(key % 3) for key in range(20)]
    for key, client in enumerate(clients):
        must(client, "BEGIN", f"SELECT v FROM wallets WHERE k = {key}")
    for n in range(0, 20000, 1000):
        must(admin, f"INSERT INTO history SELECT g, repeat(md5(g::text), 32) FROM generate_series({n}, {n + 999}) g")
    time.sleep(6)
    ends = [client.run(f"UPDATE wallets SET v = 1 WHERE k = {key}; COMMIT") for key, client in enumerate(clients)]
failed = [end for end in ends if end.code]
verdict(failed and f"{len(failed)} of {len(ends)} blocks failed: {failed[0]}")
