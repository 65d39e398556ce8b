"""Before `cluster finalize`, `ALTER DATABASE … SET DateStyle = 'ISO, DMY'` must be refused, as 0.3 refused it, or else
leave the database usable. CONTROL=1 finalizes first."""
from _releases import CONTROL, NEW, OldCluster
from harness import must, verdict

with OldCluster(1, start=["--partitions", 2]) as cluster:
    must(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY)")
    cluster.all_at_once()
    CONTROL and cluster.by(NEW, "finalize")
    cluster.connect().run("ALTER DATABASE shardline SET DateStyle = 'ISO, DMY'")
    statements = ["SELECT 1", "INSERT INTO t VALUES (1)", "ALTER DATABASE shardline RESET DateStyle"]
    failures = [f"{sql}: {result}" for sql in statements if (result := cluster.connect().run(sql)).code]
verdict(failures and "the setting was accepted, and then " + "; ".join(failures))
