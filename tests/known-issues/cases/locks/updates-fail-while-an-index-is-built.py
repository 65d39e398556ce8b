"""While an index on an expression is built, a block's update of another column, which has a local index, gets XX000 for rows that the
build has not reached. CONTROL=1 indexes the plain column."""
import collections
import os
import random
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, must, verdict

ROWS = 200_000
INDEXED = "email" if os.environ.get("CONTROL") else "lower(email)"

with Cluster(3, start=["--partitions", 8], flags=["--cores", 2]) as cluster, ThreadPoolExecutor() as pool:
    client, answers = cluster.connect(), collections.Counter()
    must(client, "CREATE TABLE riders (id int PRIMARY KEY, email text, seen_at timestamptz)", "CREATE INDEX ON riders (seen_at)",
         f"INSERT INTO riders SELECT n, 'Rider' || n, now() FROM generate_series(1, {ROWS}) n")
    build = pool.submit(must, cluster.connect(1, timeout=100), f"CREATE INDEX ON riders ({INDEXED})")
    while not build.done():
        must(client, "BEGIN")
        answers[str(client.run(f"UPDATE riders SET seen_at = now() WHERE id = {random.randint(1, ROWS)}"))] += 1
        client.run("COMMIT")
    build.result()
verdict(set(answers) != {"UPDATE 1"} and f"the updates got {dict(answers)}")
