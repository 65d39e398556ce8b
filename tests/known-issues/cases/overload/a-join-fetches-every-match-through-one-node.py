"""1,000 accounts are joined to 1.5 million entries by an index. No node may be silent for long, or hold all the matches."""
from _full import peak
from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 32], flags=["--cores", 1], memory="3GiB") as cluster:
    must(client := cluster.connect(timeout=200), "CREATE TABLE a (id int PRIMARY KEY)", "INSERT INTO a SELECT generate_series(0, 999)",
         "CREATE TABLE l (id int PRIMARY KEY, a int, n int)", "CREATE INDEX ON l (a)",
         *(f"INSERT INTO l SELECT g, g % 1000, 1 FROM generate_series({n}00000, {n}99999) g" for n in range(15)))
    before = max(peak(cluster, node) for node in range(3))
    must(client, "SELECT sum(n) FROM a JOIN l ON l.a = a.id")
    growth = max(peak(cluster, node) for node in range(3)) - before
verdict(growth > 150 and f"one node grew by {growth} MiB")
