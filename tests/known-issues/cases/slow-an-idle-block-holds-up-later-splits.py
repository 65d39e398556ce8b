"""One block has read a row and is idle, while the partitions are due to split. All but that row's partition should split."""
import time

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 12], flags=["--cores", 1, "--split-size", "1MB"]) as c:
    admin, idle = c.connect(), c.connect()
    must(admin, "CREATE TABLE history (k int PRIMARY KEY, note text)")
    [(first,)] = must(admin, "SELECT max(k) FROM generate_series(-999, -1) k WHERE shardline_share(k, 12) = 0")
    must(idle, "BEGIN", f"SELECT FROM history WHERE k = {first}")
    for n in range(0, 20000, 1000):
        must(admin, f"INSERT INTO history SELECT g, repeat(md5(g::text), 32) FROM generate_series({n}, {n + 999}) g")
    time.sleep(20)
    [(count,)] = must(admin, "SELECT count(*) FROM shardline_partitions")
verdict(int(count) < 23 and f"there are {count} partitions")
