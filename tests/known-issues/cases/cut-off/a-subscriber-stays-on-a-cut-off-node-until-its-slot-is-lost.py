"""A subscription names three nodes, and reads through one that is then cut off from the other two.

`--max-feed-bytes 6MiB` stands in for a busier cluster. With CONTROL=1 that node is killed instead.
"""

import os
import signal
import time
from pathlib import Path

from _cut import Nodes
from harness import Postgres, must, verdict

TABLE, SECONDS = "CREATE TABLE fares (id int PRIMARY KEY, note text)", int(os.environ.get("SECONDS_CUT", "70"))

with Nodes("--max-feed-bytes", "6MiB") as nodes, Postgres() as postgres:
    here, subscriber = nodes.connect(0), postgres.connect()
    count = lambda connection: int(must(connection, "SELECT count(*) FROM fares")[0][0])
    must(
        here,
        TABLE,
        "CREATE PUBLICATION archive FOR TABLE fares",
        "INSERT INTO fares VALUES (-1)",
        "CREATE USER archiver REPLICATION PASSWORD 'secret'",
        "GRANT SELECT ON fares TO archiver",
    )
    ports = ",".join(str(nodes.port + node) for node in (2, 1, 0))
    must(
        subscriber,
        TABLE,
        "ALTER SYSTEM SET wal_receiver_timeout = '5s'",
        "ALTER SYSTEM SET wal_retrieve_retry_interval = '1s'",
        "SELECT pg_reload_conf()",
        "CREATE SUBSCRIPTION s CONNECTION "
        f"'host=127.0.0.1,127.0.0.1,127.0.0.1 port={ports} user=archiver password=secret dbname=shardline connect_timeout=2' PUBLICATION archive",
    )
    while not count(subscriber):
        time.sleep(0.2)
    time.sleep(3)
    nodes.processes[2].send_signal(signal.SIGKILL) if os.environ.get("CONTROL") else nodes.cut()
    for second in range(SECONDS):
        must(here, f"INSERT INTO fares SELECT {second * 1000} + i, repeat(md5(i::text), 6) FROM generate_series(0, 999) i")
        time.sleep(1)
    time.sleep(3)
    (slot,) = must(here, "SELECT active, wal_status FROM pg_replication_slots")
    errors = [line.split("ERROR:", 1)[1].strip() for line in Path(postgres.dir, "log").read_text().splitlines() if "ERROR:" in line]
    verdict(
        count(subscriber) < count(here)
        and f"{SECONDS} s after the cut the subscriber had {count(subscriber)} of {count(here)} rows, "
        f"and had met {len(errors)} errors {errors[:1]}; the slot's (active, wal_status) was {slot}"
    )
