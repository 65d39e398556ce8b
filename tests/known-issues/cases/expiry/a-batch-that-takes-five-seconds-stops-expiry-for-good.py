"""An expiring table's trigger takes 30 ms a row. With CONTROL=1 it takes 3 ms. `pg_sleep` stands in for a scan, whose time varies."""

import os
import time

from harness import Cluster, must, verdict

ROWS, SECONDS = 1200, 0.003 if os.environ.get("CONTROL") else 0.03

with Cluster(3, start=["--partitions", 4], flags=["--cores", 1]) as cluster:
    here = cluster.connect()
    must(
        here,
        "CREATE TABLE fares (id int PRIMARY KEY, at timestamptz) WITH (ttl_expiration_expression = 'at')",
        f"CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep({SECONDS}); RETURN NULL; END'",
        "CREATE TRIGGER add_up AFTER DELETE ON fares FOR EACH ROW EXECUTE FUNCTION add_up()",
        f"INSERT INTO fares SELECT generate_series(1, {ROWS}), now() - interval '1 day'",
    )
    until = time.time() + 90
    while (left := int(must(here, "SELECT count(*) FROM fares")[0][0])) > ROWS // 2 and time.time() < until:
        time.sleep(1)
    verdict(
        left > ROWS // 2
        and f"after 90 s, {left} of {ROWS} expired rows were left: "
        f"{must(here, 'SELECT sum(deleted), sum(failed), max(error) FROM shardline_expiry')}"
    )
