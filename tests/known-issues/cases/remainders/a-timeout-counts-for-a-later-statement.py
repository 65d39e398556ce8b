"""The second of three statements waits for a row, until statement_timeout. Its error must be counted for it.
CONTROL=1 uses lock_timeout."""
import os

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 12], flags=["--cores", 1]) as c:
    a, holder = c.connect(), c.connect(1)
    must(a, "CREATE EXTENSION pg_stat_statements; CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(0, 9), 0")
    must(holder, "BEGIN", "UPDATE t SET v = 0 WHERE id = 5")
    must(a, f"SET {'lock' if os.environ.get('CONTROL') else 'statement'}_timeout = 300")
    for _ in range(5):
        assert a.run("UPDATE t SET v = 1 WHERE id = 1; DELETE FROM t WHERE id = 5; INSERT INTO t VALUES (77, 0)").code
    rows = must(a, "SELECT left(query, 6), errors FROM pg_stat_statements WHERE errors > 0")
verdict(rows != [("DELETE", "5")] and f"the DELETE's errors were counted as {rows}")
