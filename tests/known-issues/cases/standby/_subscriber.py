import time

from harness import must

OPTIONS = "WITH (publish_expiry = false, publish_via_partition_root)"
FARES = "INSERT INTO fares SELECT i, 250, now() FROM generate_series(1, 100) i"


def subscribe(archive, cluster):
    must(archive, f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={cluster.port} user=shardline' PUBLICATION p")
    while must(archive, "SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'"):
        time.sleep(0.2)


def disable(archive):
    must(archive, "ALTER SUBSCRIPTION s DISABLE")
    time.sleep(2)


def count(connection):
    return int(must(connection, "SELECT count(*) FROM fares")[0][0])
