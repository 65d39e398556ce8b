"""Promised: a machine with a bad network is failed over within 5 s. Seen: one that loses 15% of only what it receives is kept, or goes later.

Needs root, nftables and ss.
"""
import os, subprocess, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from harness import PORT, Cluster, must, verdict

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "--inside"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with Cluster(4, start=["--partitions", 16]) as cluster:
    client = cluster.connect()

    def work(seconds):
        until = time.time() + seconds
        while time.time() < until:
            must(client, "UPDATE t SET v = v + 1")
            time.sleep(0.01)

    must(client, "CREATE TABLE t (k int PRIMARY KEY, v int)", "INSERT INTO t SELECT k, 0 FROM generate_series(1, 8) k")
    work(3)
    sockets = subprocess.check_output(["ss", "-tanpH"], text=True).splitlines()
    ports = {line.split()[3].rpartition(":")[2] for line in sockets if f"pid={cluster.pid(3)}," in line}
    rule = f"tcp dport {{ {', '.join(ports)} }} numgen random mod 100 < 15 drop"
    subprocess.run(["nft", f"table ip loss {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"], check=True)
    work(5)
    is_kept = not any('lost="node-3"' in cluster.log(node) for node in range(3))
    subprocess.run(["nft", "delete table ip loss"], check=True)
verdict(is_kept and "none of its partitions was failed over in 5 s")
