"""One block has read and is idle, while the partitions are due to split. A node is killed and restarted. `cluster wait` must then end soon, as on 0.4.
CONTROL=1 has no split. GUEST=1 has a role without rights keep a block open instead. WRITER=1 has the block write."""
import os
import threading
import time

from harness import Cluster, must, verdict


def keep_busy(client):
    while not client.run("SELECT 1").code:
        time.sleep(2)


with Cluster(3, start=["--partitions", 12], flags=["--cores", 1, "--split-size", "1GB" if os.environ.get("CONTROL") else "1MB"]) as c:
    admin = c.connect()
    must(admin, "CREATE TABLE wallets (k int PRIMARY KEY, v int)", "INSERT INTO wallets SELECT generate_series(0, 99), 0")
    must(admin, "CREATE TABLE history (k int PRIMARY KEY, note text)", "CREATE ROLE guest LOGIN PASSWORD 'guest'")
    if os.environ.get("GUEST"):
        idle = c.connect(user="guest", password="guest")
        must(idle, "CREATE TEMP TABLE own (k int PRIMARY KEY)", "BEGIN", "INSERT INTO own SELECT generate_series(0, 99)")
        threading.Thread(target=keep_busy, args=[idle], daemon=True).start()
    else:
        idle = c.connect()
        verb = "UPDATE wallets SET v = 1" if os.environ.get("WRITER") else "SELECT v FROM wallets"
        must(idle, "BEGIN", f"{verb} WHERE k IN {tuple(range(60))}")
    for n in range(0, 20000, 1000):
        must(admin, f"INSERT INTO history SELECT g, repeat(md5(g::text), 32) FROM generate_series({n}, {n + 999}) g")
    time.sleep(6)
    c.kill(2)
    time.sleep(2)
    c.control("restart", "--node", 2)
    began = time.time()
    wait = c.control("wait", "--timeout", 35)
    took = time.time() - began
    idle.socket.shutdown(2)
print(f"the wait ended after {took:.1f} s")
verdict((wait.returncode or took > 20) and f"the wait was held up: {wait.stderr[-150:]}")
