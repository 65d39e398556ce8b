"""A subscription that is made while a migration's commit waits for a writer gets no pause, so rows expire that it never gets.

The migration widens a row filter, or with ATTACH=1 attaches a partition with rows. CONTROL=1 subscribes before it begins.
"""
import os
import threading
import time

from harness import PORT, Cluster, Postgres, must, verdict

COLUMNS, TTL = "(id int PRIMARY KEY, at timestamptz)", "WITH (ttl_expiration_expression = 'at')"
OPTIONS = "WITH (publish_expiry = false, publish_via_partition_root)"
if os.environ.get("ATTACH"):
    TABLE, MIGRATION = "old", "ALTER TABLE fares ATTACH PARTITION old DEFAULT"
    SCHEMA = f"CREATE TABLE fares {COLUMNS} PARTITION BY RANGE (id); CREATE TABLE old {COLUMNS} {TTL}; CREATE PUBLICATION p FOR TABLE fares {OPTIONS}"
else:
    TABLE, MIGRATION = "fares", "ALTER PUBLICATION p SET TABLE fares"
    SCHEMA = f"CREATE TABLE fares {COLUMNS} {TTL}; CREATE PUBLICATION p FOR TABLE fares WHERE (id <= 10) {OPTIONS}"


def subscribe():
    must(archive, f"CREATE TABLE fares {COLUMNS}", f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={PORT} user=shardline' PUBLICATION p")
    while must(archive, "SELECT FROM pg_subscription_rel WHERE srsubstate NOT IN ('s', 'r')"):
        time.sleep(0.1)


with Postgres() as postgres, Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster:
    source, archive = cluster.connect(), postgres.connect()
    must(source, SCHEMA, f"INSERT INTO {TABLE} SELECT generate_series(1, 100), now() + interval '10 s'")
    if os.environ.get("CONTROL"):
        subscribe()
    must(source, "BEGIN", MIGRATION)
    must(writer := cluster.connect(), "BEGIN", f"UPDATE {TABLE} SET at = now() WHERE id = 1")
    (commit := threading.Thread(target=must, args=[source, "COMMIT"])).start()
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        subscribe()
    must(writer, "COMMIT")
    commit.join()
    until = time.time() + 55
    while (left := must(source, "SELECT id FROM fares")) and time.time() < until:
        time.sleep(1)
    lost = 100 - len({*left, *must(archive, "SELECT id FROM fares")})
verdict(lost and f"{lost} of 100 published rows expired that the subscriber never got, with no pause")
