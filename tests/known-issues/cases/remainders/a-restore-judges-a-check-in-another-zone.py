"""A check holds for every row in the database's stored zone. It should be restored as valid."""
import subprocess

from harness import BINARY, PORT, Cluster, must, verdict

ZONE = "SET timezone = 'Asia/Tokyo'"
with Cluster(1, flags=["--cores", 1]) as source, Cluster(1, flags=["--cores", 1], port=PORT + 5) as target:
    must(source.connect(), ZONE, f"ALTER DATABASE shardline {ZONE}", "CREATE TABLE t (at timestamptz, d date, CHECK (at::date = d))",
         "INSERT INTO t VALUES ('2026-01-02 01:00', '2026-01-02')")
    for verb, cluster, flag in (("backup", source, "--to"), ("restore", target, "--from")):
        subprocess.run([BINARY, verb, f"127.0.0.1:{cluster.port}", flag, source.scratch / "backup"], check=False)
    [(is_valid,)] = must(target.connect(), "SELECT convalidated FROM pg_constraint WHERE conrelid = 't'::regclass AND contype = 'c'")
verdict(is_valid != "t" and "the check came back NOT VALID")
