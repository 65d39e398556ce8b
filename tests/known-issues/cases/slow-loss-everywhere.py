"""With 15% of the packets between all nodes lost, a transaction that takes milliseconds takes most of a second. Needs root and nftables."""
import os, subprocess, sys, time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), ".."))
from harness import PORT, Cluster, must, verdict

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "--inside"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with Cluster(3) as cluster:
    client = cluster.connect()
    must(client, "CREATE TABLE t (k int PRIMARY KEY, v int)", "INSERT INTO t SELECT k, 0 FROM generate_series(1, 8) k")
    rules = "".join(f"tcp {end} {PORT + 2000}-{PORT + 2002} numgen random mod 100 < 15 drop; " for end in ("sport", "dport"))
    subprocess.run(["nft", f"table ip loss {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"], check=True)
    began, done = time.time(), 0
    while time.time() < began + 8:
        done += not client.run("UPDATE t SET v = v + 1 WHERE k IN (1, 2, 3, 4)").code
    subprocess.run(["nft", "delete table ip loss"], check=True)
verdict(done < 80 and f"{done} transactions in 8 s")
