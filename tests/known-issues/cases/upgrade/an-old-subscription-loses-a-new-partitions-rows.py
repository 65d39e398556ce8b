"""PostgreSQL subscribed before the upgrade, and streams through `cluster finalize`. Then a partition is added.
Its rows must not expire until the subscriber's REFRESH has copied them. CONTROL=1 subscribes after finalizing."""
import time

from _releases import CONTROL, NEW, OldCluster
from harness import Postgres, must, verdict

TABLE = "CREATE TABLE ledger (id int PRIMARY KEY, until timestamptz NOT NULL DEFAULT now()) PARTITION BY RANGE (id)"
PART = "CREATE TABLE ledger_{0} PARTITION OF ledger FOR VALUES FROM ({0}000) TO ({0}999)"
EXPIRY = " WITH (ttl_expiration_expression = 'until')"


def ids(server):
    return {id for (id,) in must(server, "SELECT id FROM ledger")}


def wait_until(condition, seconds):
    end = time.time() + seconds
    while not (is_met := condition()) and time.time() < end:
        time.sleep(0.5)
    return is_met


def await_copy():
    assert wait_until(lambda: must(archive, "SELECT bool_and(srsubstate IN ('s', 'r')) FROM pg_subscription_rel") == [("t",)], 25)


def subscribe():
    must(archive, f"CREATE SUBSCRIPTION archive CONNECTION 'host=127.0.0.1 port={cluster.port} dbname=shardline user=shardline' PUBLICATION archive")
    await_copy()


with OldCluster(1, start=["--partitions", 2]) as cluster, Postgres() as postgres:
    archive = postgres.connect()
    must(cluster.connect(), TABLE, PART.format(1) + EXPIRY, "CREATE PUBLICATION archive FOR TABLE ledger WITH (publish_expiry = false)")
    must(archive, TABLE, PART.format(1), PART.format(2))
    CONTROL or subscribe()
    cluster.all_at_once()
    if CONTROL:
        cluster.by(NEW, "finalize")
        subscribe()
    ours = cluster.connect()
    must(ours, "INSERT INTO ledger VALUES (1000)")
    assert wait_until(lambda: ids(archive), 25), "the subscriber does not follow"
    cluster.by(NEW, "finalize")
    time.sleep(3)

    must(ours, PART.format(2) + EXPIRY, "INSERT INTO ledger SELECT generate_series(2001, 2100)")
    wait_until(lambda: not ids(ours), 50)
    must(archive, "ALTER SUBSCRIPTION archive REFRESH PUBLICATION")
    await_copy()
    missing = 101 - len(ids(ours) | ids(archive))
verdict(missing and f"{missing} of 100 acknowledged rows are neither here nor in the archive")
