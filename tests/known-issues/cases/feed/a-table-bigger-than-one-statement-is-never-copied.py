"""A subscription's first copy of a table that the cluster holds with ease. CONTROL=1 has a tenth of the rows."""

import os
import time
from pathlib import Path

from harness import Cluster, Postgres, must, verdict

TABLE = "CREATE TABLE fare_ledger (id bigint PRIMARY KEY, rider bigint, agency int, cents bigint, at timestamptz, request uuid)"
ROWS = int(os.environ.get("ROWS", "1_000_000")) // (10 if os.environ.get("CONTROL") else 1)

with Cluster(3, flags=["--cores", "1"], memory="512MiB") as cluster, Postgres() as postgres:
    here, subscriber = cluster.connect(), postgres.connect()
    must(
        here,
        TABLE,
        *(
            f"INSERT INTO fare_ledger SELECT i, i, 1, 250, now(), gen_random_uuid() FROM generate_series({at}, {at + 19_999}) i"
            for at in range(0, ROWS, 20_000)
        ),
        "CREATE PUBLICATION archive FOR TABLE fare_ledger",
    )
    size, resident = must(here, "SELECT pg_size_pretty(pg_table_size('fare_ledger'))")[0][0], max(map(cluster.resident_mb, range(3)))
    must(
        subscriber,
        TABLE,
        "ALTER SYSTEM SET wal_retrieve_retry_interval = '1s'",
        "SELECT pg_reload_conf()",
        f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={cluster.port} user=shardline' PUBLICATION archive",
    )
    until, errors = time.time() + 90, []
    while not must(subscriber, "SELECT FROM fare_ledger LIMIT 1") and time.time() < until and len(errors) < 5:
        time.sleep(0.5)
        errors = [line.split("ERROR:", 1)[1].strip() for line in Path(postgres.dir, "log").read_text().splitlines() if "ERROR:" in line]
    copied = int(must(subscriber, "SELECT count(*) FROM fare_ledger")[0][0])
    verdict(
        copied < ROWS
        and f"{copied} of {ROWS} rows ({size}, nodes at {resident} of 512 MiB) were copied, after {len(errors)} errors: {errors[-1:]}"
    )
