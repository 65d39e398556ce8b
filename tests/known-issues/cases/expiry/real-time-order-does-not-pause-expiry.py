"""A table's expiry is paused when one of its publications gets another option, even a harmless one.

CONTROL=1 changes `publish_via_partition_root` in place of `real_time_order`.
"""

import os
import time

from harness import Cluster, must, verdict

OPTION = "publish_via_partition_root = true" if os.environ.get("CONTROL") else "real_time_order = false"
with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster:
    db = cluster.connect()
    must(
        db,
        "CREATE TABLE trips (id int PRIMARY KEY, ends timestamptz) WITH (ttl_expiration_expression = 'ends')",
        "CREATE PUBLICATION archive FOR TABLE trips",
        "SELECT shardline_resume_expiry('trips')",
        f"ALTER PUBLICATION archive SET ({OPTION})",
        "INSERT INTO trips VALUES (1, now())",
    )
    time.sleep(20)
    is_kept = must(db, "SELECT FROM trips")
verdict(not is_kept and "a row expired after the publication had got another option")
