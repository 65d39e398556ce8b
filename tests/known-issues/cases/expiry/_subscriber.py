"""A table whose rows expire here, with its owner's permission, and are meant to stay in a PostgreSQL subscriber."""

import time

from harness import must

COLUMNS = "(id int PRIMARY KEY, at timestamptz)"


def wait_for(connection, query):
    until = time.time() + 60
    while not must(connection, query):
        assert time.time() < until, query
        time.sleep(0.2)


def subscribe(cluster, postgres):
    here, archive = cluster.connect(), postgres.connect()
    must(
        here,
        f"CREATE TABLE fares {COLUMNS} WITH (ttl_expiration_expression = 'at')",
        "CREATE PUBLICATION p FOR TABLE fares WITH (publish_expiry = false)",
    )
    must(
        archive,
        f"CREATE TABLE fares {COLUMNS}",
        f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={cluster.port} user=shardline' PUBLICATION p",
    )
    must(here, "INSERT INTO fares VALUES (0, NULL)")
    wait_for(archive, "SELECT FROM pg_subscription_rel WHERE srsubstate = 'r'")
    wait_for(here, "SELECT FROM pg_replication_slots HAVING count(*) = 1")
    time.sleep(2)
    must(here, "SELECT shardline_resume_expiry('fares')")


def write(cluster, seconds):
    must(cluster.connect(), f"INSERT INTO fares SELECT generate_series(1, 100), now() + interval '{seconds} s'")


def lost(cluster, postgres, seconds):
    """How many of the 100 rows are in neither database, once they have had time to expire."""
    until, here, query = time.time() + seconds, cluster.connect(), "SELECT id FROM fares WHERE id > 0"
    while (left := must(here, query)) and time.time() < until:
        time.sleep(1)
    time.sleep(3)
    return 100 - len({*left, *must(postgres.connect(), query)})
