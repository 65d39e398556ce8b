"""A big COPY's defaults see its earlier rows, and several statement times. The control copies 100 rows."""
import os

from harness import Cluster, must, verdict

control = os.environ.get("CONTROL")
with Cluster(3, flags=["--cores", 1]) as cluster:
    c = cluster.connect()
    must(
        c,
        "CREATE TABLE t (id int PRIMARY KEY, pad text, batch int, at timestamptz DEFAULT statement_timestamp())",
        "CREATE FUNCTION seen() RETURNS int STABLE LANGUAGE sql AS 'SELECT count(*)::int FROM t WHERE id = 0'",
        "ALTER TABLE t ALTER batch SET DEFAULT seen()",
    )
    rows = "".join(f"{i}\t{'x' * 200}\n" for i in range(100 if control else 100000))
    assert not c.run("COPY t (id, pad) FROM STDIN", rows.encode()).code
    [got] = must(c, "SELECT count(DISTINCT batch), count(DISTINCT at) FROM t")
verdict(got != ("1", "1") and f"one COPY stored {got[0]} values of a stable function and {got[1]} statement times")
