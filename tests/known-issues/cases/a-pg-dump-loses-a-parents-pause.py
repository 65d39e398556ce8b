"""A pause of a partitioned table covers its later partitions, but not in a copy that `pg_dump` has made.

The load pauses each partition that has an expiry, and a dump does not say that their parent was paused. `shardline backup` keeps it.
"""
import subprocess
import time

from harness import PORT, Cluster, must, verdict

EXPIRY = "WITH (ttl_expiration_expression = 'at')"

with Cluster(1, start=["--partitions", 1]) as source, Cluster(1, start=["--partitions", 1], port=PORT + 5) as target:
    must(source.connect(), "CREATE TABLE whole (n int, at date) PARTITION BY LIST (n)",
         f"CREATE TABLE first PARTITION OF whole FOR VALUES IN (1) {EXPIRY}", "SELECT shardline_pause_expiry('whole')")
    login = ["-h", "127.0.0.1", "-U", "shardline", "-p"]
    dump = subprocess.run(["pg_dump", *login, str(source.port)], check=True, capture_output=True).stdout
    subprocess.run(["psql", "-v", "ON_ERROR_STOP=1", *login, str(target.port)], input=dump, check=True, capture_output=True)
    client = target.connect()
    must(client, f"CREATE TABLE later PARTITION OF whole FOR VALUES IN (2) {EXPIRY}; INSERT INTO whole VALUES (2, '2020-01-01')")
    swept = "SELECT FROM shardline_expiry WHERE table_name = 'later' AND (swept_at IS NOT NULL OR error IS NOT NULL)"
    while not must(client, swept):
        time.sleep(0.2)
    verdict("" if must(client, "SELECT FROM later") else "the row of a partition that was made after the load has expired")
