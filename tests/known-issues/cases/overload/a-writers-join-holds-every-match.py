"""A block that writes joins 1,000 accounts to 1.5 million entries by an index. No node may hold all the matches."""
from pathlib import Path

from harness import Cluster, must, verdict


def peak(cluster, node):
    return int(Path(f"/proc/{cluster.pid(node)}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


with Cluster(3, start=["--partitions", 32], flags=["--cores", 1], memory="3GiB") as cluster:
    must(client := cluster.connect(timeout=200), "CREATE TABLE a (id int PRIMARY KEY)", "INSERT INTO a SELECT generate_series(0, 999)",
         "CREATE TABLE l (id int PRIMARY KEY, a int, n int)", "CREATE INDEX ON l (a)",
         *(f"INSERT INTO l SELECT g, g % 1000, 1 FROM generate_series({n}00000, {n}99999) g" for n in range(15)))
    before = max(peak(cluster, node) for node in range(3))
    must(client, "BEGIN", "INSERT INTO a VALUES (-1)", "SELECT sum(n) FROM a JOIN l ON l.a = a.id")
    growth = max(peak(cluster, node) for node in range(3)) - before
verdict(growth > 150 and f"one node grew by {growth} MiB")
