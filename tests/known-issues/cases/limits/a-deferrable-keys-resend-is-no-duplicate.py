"""At a database's size limit, a resend must be a duplicate, also if its key is DEFERRABLE. CONTROL=1 has a plain key."""

import os
import time

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster:
    admin = cluster.connect()
    must(admin, "CREATE DATABASE lyon")
    client = cluster.connect(1, database="lyon")
    must(
        client,
        f"CREATE TABLE requests (id int PRIMARY KEY {'' if os.environ.get('CONTROL') else 'DEFERRABLE'})",
        "INSERT INTO requests VALUES (7)",
        "CREATE TABLE notes AS SELECT repeat('x', 1000) FROM generate_series(1, 1100)",
    )
    must(admin, "ALTER DATABASE lyon SET shardline.max_size = '1MB'")
    time.sleep(4)
    resent = client.run("INSERT INTO requests VALUES (7)")
verdict(resent.code != "23505" and f"the resend of a committed request got {resent}")
