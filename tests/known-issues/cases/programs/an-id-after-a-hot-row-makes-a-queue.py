"""Payments update one hot row and then insert an entry with a serial id. They queue for the hot row's lock.
The same payments with CACHE are measured in the same run. CONTROL=1 uses CACHE for both."""
import os

from _hot import compare
from harness import Cluster, must

with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster:
    c = cluster.connect()
    must(c, "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, updated_at timestamptz)",
         "INSERT INTO accounts SELECT i, 0 FROM generate_series(0, 20000) i")
    for name, cache in {"cached": 100, "ordered": 100 if os.environ.get("CONTROL") else 1}.items():
        must(c, f"CREATE TABLE {name}_entries (id bigint GENERATED ALWAYS AS IDENTITY (CACHE {cache}) PRIMARY KEY, account int)",
             f"""CREATE FUNCTION {name}(k int, a uuid, b uuid) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                   UPDATE accounts SET balance = balance - 1, updated_at = now() WHERE id = k;
                   UPDATE accounts SET balance = balance + 1, updated_at = now() WHERE id = 0;
                   INSERT INTO {name}_entries (account) VALUES (k);
                 END $$""")
    compare(cluster, "cached", "ordered")
