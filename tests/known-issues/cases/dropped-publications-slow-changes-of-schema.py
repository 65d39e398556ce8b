"""Changes of schema stay slower after many publications, each with a name of its own, have come and gone."""
import time

from harness import Cluster, must, verdict


def least_seconds(connection):
    times = []
    for _ in range(10):
        began = time.time()
        must(connection, "CREATE TABLE probe (n int)", "DROP TABLE probe")
        times.append(time.time() - began)
    return min(times)


with Cluster(1, start=["--partitions", 2]) as cluster:
    client = cluster.connect()
    must(client, *(f"CREATE TABLE t{n} (n int)" for n in range(50)), "CREATE PUBLICATION kept")
    before = least_seconds(client)
    for n in range(100):
        must(client, f"CREATE PUBLICATION p{n} FOR ALL TABLES", f"DROP PUBLICATION p{n}")
    after = least_seconds(client)
verdict(after > 1.5 * before and f"making and dropping a table took {before * 1000:.1f} ms, and then {after * 1000:.1f} ms")
