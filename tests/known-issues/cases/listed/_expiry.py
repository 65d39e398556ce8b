"""A ledger that expires here, and a PostgreSQL that is to keep all of it."""
import os
import time

from harness import must

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = {"start": ["--partitions", 2], "flags": ["--cores", 1]}
TABLE = "CREATE TABLE ledger (id int PRIMARY KEY, until timestamptz NOT NULL DEFAULT now())"
EXPIRE = "ALTER TABLE ledger SET (ttl_expiration_expression = 'until')"
PUBLISH = "CREATE PUBLICATION archive FOR TABLE ledger WITH (publish_expiry = false)"
FILL = "INSERT INTO ledger SELECT generate_series(1, 100)"


def subscribe(cluster, name="archive"):
    return f"CREATE SUBSCRIPTION {name} CONNECTION 'host=127.0.0.1 port={cluster.port} dbname=shardline user=shardline' PUBLICATION archive"


def set_workers(archive, count):
    must(archive, f"ALTER SYSTEM SET max_sync_workers_per_subscription = {count}", "SELECT pg_reload_conf()")


def ids(server):
    return {id for (id,) in must(server, "SELECT id FROM ledger")}


def wait_until(condition, seconds):
    until = time.time() + seconds
    while not (is_met := condition()) and time.time() < until:
        time.sleep(0.5)
    return is_met


def let_it_expire(ours):
    """Waits for three sweeps, or until the table is empty."""
    wait_until(lambda: not ids(ours), 50)


def await_copy(archive):
    assert wait_until(lambda: must(archive, "SELECT bool_and(srsubstate IN ('s', 'r')) FROM pg_subscription_rel") == [("t",)], 25), "no copy was made"


def lost(ours, archive):
    await_copy(archive)
    missing = 100 - len(ids(ours) | ids(archive))
    return missing and f"{missing} of 100 acknowledged rows are neither here nor in the archive"
