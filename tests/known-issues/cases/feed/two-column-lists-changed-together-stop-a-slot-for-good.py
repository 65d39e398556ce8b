"""Two publications of one subscription get the same new column list, in one transaction. CONTROL=1 keeps the old lists."""

import os
import time
from pathlib import Path

from harness import Cluster, Postgres, must, verdict

TABLE = "CREATE TABLE fares (id int PRIMARY KEY, city int, cents int, card text)"
LISTS = ["(id, city)", "(id, city)" if os.environ.get("CONTROL") else "(id, city, cents)"]


def arrives(subscriber, count, seconds):
    until = time.time() + seconds
    while (found := int(must(subscriber, "SELECT count(*) FROM fares")[0][0])) < count and time.time() < until:
        time.sleep(0.2)
    return found == count


with Cluster(3) as cluster, Postgres() as postgres:
    here, subscriber = cluster.connect(), postgres.connect()
    must(
        here,
        TABLE,
        "INSERT INTO fares VALUES (1, 1, 250)",
        *(f"CREATE PUBLICATION city_{city} FOR TABLE fares {LISTS[0]} WHERE (city = {city}) WITH (publish = 'insert')" for city in (1, 2)),
    )
    must(
        subscriber,
        TABLE,
        "ALTER SYSTEM SET wal_retrieve_retry_interval = '500ms'",
        "SELECT pg_reload_conf()",
        f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={cluster.port} user=shardline' PUBLICATION city_1, city_2",
    )
    must(here, "INSERT INTO fares VALUES (2, 2, 250)")
    assert arrives(subscriber, 2, 30)
    must(
        here,
        "BEGIN",
        *(f"ALTER PUBLICATION city_{city} SET TABLE fares {LISTS[1]} WHERE (city = {city})" for city in (1, 2)),
        "COMMIT",
        "INSERT INTO fares VALUES (3, 1, 250)",
    )
    has_arrived = arrives(subscriber, 3, 15)
    errors = [line.split("ERROR:", 1)[1].strip() for line in Path(postgres.dir, "log").read_text().splitlines() if "ERROR:" in line]
    verdict(not has_arrived and f"the next row never arrived, and the subscriber failed {len(errors)} times: {errors[-1:]}")
