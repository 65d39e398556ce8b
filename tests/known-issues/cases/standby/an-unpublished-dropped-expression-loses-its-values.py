"""One transaction takes a table out of its publication, drops a column's expression, and puts the table back.
With CONTROL=1 it drops the expression last."""
import time

from _nodes import CONTROL
from _subscriber import OPTIONS, subscribe
from harness import Cluster, Postgres, must, verdict

OUT, PLAIN, BACK = "ALTER PUBLICATION p DROP TABLE fares", "ALTER TABLE fares ALTER tax DROP EXPRESSION", "ALTER PUBLICATION p ADD TABLE fares"
with Cluster(3, flags=["--cores", 1]) as cluster, Postgres() as postgres:
    here, archive = cluster.connect(), postgres.connect()
    must(here, "CREATE TABLE fares (id int PRIMARY KEY, at timestamptz, amount int, tax int GENERATED ALWAYS AS (amount / 5) STORED) WITH (ttl_expiration_expression = 'at')")
    must(here, f"CREATE PUBLICATION p FOR TABLE fares {OPTIONS}")
    must(archive, "CREATE TABLE fares (id int PRIMARY KEY, at timestamptz, amount int, tax int)")
    subscribe(archive, cluster)
    must(here, "INSERT INTO fares SELECT i, now() + '10 s', 250 FROM generate_series(1, 100) i")
    must(here, "BEGIN", OUT, *[BACK, PLAIN] if CONTROL else [PLAIN, BACK], "COMMIT")
    wanted = "tax = 50"
    time.sleep(55)
    sent, left = (must(it, f"SELECT count(*) FROM fares WHERE {wanted}")[0][0] for it in (archive, here))
verdict("100" not in (sent, left) and f"of 100 rows with {wanted}, the archive has {sent}, and Shardline {left}")
