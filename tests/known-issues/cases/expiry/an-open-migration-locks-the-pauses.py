"""An open migration locks the rows of expiry's pauses. Another waits for those past its lock_timeout.

CONTROL=1 has the migration rename a table that is not published.
"""
import os
import time

from harness import PORT, Cluster, Postgres, must, verdict

TABLES = "CREATE TABLE fares (id int PRIMARY KEY); CREATE TABLE a (id int); CREATE TABLE b (id int); CREATE TABLE private (id int)"
with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster, Postgres() as postgres:
    source, migration, archive, problems = cluster.connect(), cluster.connect(1), postgres.connect(), []
    must(source, TABLES, "CREATE PUBLICATION p FOR TABLE fares, a, b")
    must(archive, TABLES, "ALTER SYSTEM SET wal_retrieve_retry_interval = 200", "SELECT pg_reload_conf()",
         f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={PORT} user=shardline' PUBLICATION p")
    while must(archive, "SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'"):
        time.sleep(0.1)
    must(migration, "BEGIN", f"ALTER TABLE {'private' if os.environ.get('CONTROL') else 'a'} RENAME TO renamed")
    if cluster.connect(2, timeout=10).run("SET lock_timeout = 300; ALTER TABLE b RENAME TO other").code == "HANG":
        problems.append("a lock_timeout of 0.3 s had not fired after 10 s")
    must(migration, "ROLLBACK")
verdict("; ".join(problems))
