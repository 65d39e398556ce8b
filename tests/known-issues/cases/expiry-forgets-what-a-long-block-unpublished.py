"""A row expires before its slot has been sent it, if it was written while a block that took its table out of the publication had been open for an hour."""
import os, struct, subprocess, tempfile, time
from pathlib import Path

from harness import Cluster, must, verdict

with tempfile.TemporaryDirectory() as scratch, open(f"{scratch}/offset", "wb", buffering=0) as offset:
    source = Path(__file__).resolve().parents[3] / "crates/server/tests/harness/clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-ldl", "-o", f"{scratch}/clock.so"], check=True)
    offset.write(struct.pack("q", 0))
    os.environ.update(LD_PRELOAD=f"{scratch}/clock.so", CLOCK_OFFSET=offset.name)
    with Cluster(1, start=["--partitions", 2]) as cluster:
        block, writer = cluster.connect(), cluster.connect()
        must(block, "CREATE TABLE t (at timestamptz PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t",
             "SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "BEGIN", "ALTER PUBLICATION p DROP TABLE t")
        os.pwrite(offset.fileno(), struct.pack("q", 7200), 0)
        must(writer, "SELECT pg_sleep(1)", "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())", "INSERT INTO t VALUES (now())")
        must(block, "COMMIT", "ALTER TABLE t SET (ttl_expiration_expression = 'at')")
        until = time.time() + 40
        while (rows := must(writer, "TABLE t")) and time.time() < until:
            time.sleep(0.1)
verdict(not rows and "the row has expired, though its slot has yet to deliver it")
