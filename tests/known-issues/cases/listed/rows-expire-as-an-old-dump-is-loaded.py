"""A pg_dump of 0.3 is loaded. Its rows were waiting for a slot, and must not expire before the archive has subscribed again.
A sleep stands for the time that other tables and indexes take. CONTROL=1 takes the dump from this release."""
import os
import subprocess

import harness
from _expiry import CONTROL, EXPIRE, FILL, PUBLISH, SMALL, TABLE, ids, lost, subscribe
from harness import BINARY, PORT, Cluster, Postgres, must, verdict

with Postgres() as postgres:
    client = lambda name, *words, **options: subprocess.run(
        [f"{postgres.bin}/{name}", "-h", "127.0.0.1", "-p", str(PORT), "-U", "shardline", *words], check=True, text=True, stdout=subprocess.PIPE, **options).stdout
    harness.BINARY = BINARY if CONTROL else os.environ["SHARDLINE_PREVIOUS"]
    with Cluster(1, start=["--partitions", 2]) as old:
        must(old.connect(), TABLE, PUBLISH, "SELECT pg_create_logical_replication_slot('archive', 'pgoutput')", EXPIRE, FILL)
        sections = [client("pg_dump", "--section", section) for section in ("pre-data", "data", "post-data")]
        assert len(ids(old.connect())) == 100
    harness.BINARY = BINARY
    with Cluster(1, **SMALL) as cluster:
        ours, archive = cluster.connect(), postgres.connect()
        client("psql", "-Xq", "-v", "ON_ERROR_STOP=1", input=sections[0] + sections[1] + "SELECT pg_catalog.pg_sleep(25);\n" + sections[2])
        must(archive, TABLE, subscribe(cluster))
        problem = lost(ours, archive)
verdict(problem)
