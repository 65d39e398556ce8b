"""Payments copy a hot row's balance to an entry whose indexed time is clock_timestamp(). They queue for the hot row's lock.
The same payments with now() are measured in the same run. CONTROL=1 uses now() for both."""
import os

from _hot import compare
from harness import Cluster, must

with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster:
    c = cluster.connect()
    must(c, "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, updated_at timestamptz)",
         "INSERT INTO accounts SELECT i, 0 FROM generate_series(0, 20000) i",
         "CREATE TABLE entries (id uuid PRIMARY KEY, account int, at timestamptz, total bigint)", "CREATE INDEX ON entries (account, at)")
    for name, clock in {"began": "now()", "clocked": "now()" if os.environ.get("CONTROL") else "clock_timestamp()"}.items():
        must(c, f"""CREATE FUNCTION {name}(k int, a uuid, b uuid) RETURNS void LANGUAGE plpgsql AS $$ DECLARE total bigint; BEGIN
                      UPDATE accounts SET balance = balance - 1, updated_at = now() WHERE id = k;
                      UPDATE accounts SET balance = balance + 1, updated_at = now() WHERE id = 0 RETURNING balance INTO total;
                      INSERT INTO entries VALUES (a, k, {clock}, total);
                    END $$""")
    compare(cluster, "began", "clocked")
