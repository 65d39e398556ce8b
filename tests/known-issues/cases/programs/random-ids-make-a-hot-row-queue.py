"""Payments touch one hot row and insert two entries keyed by gen_random_uuid(). They lose the commit at the hot row, and queue for its lock.
The same payments with ids from the client are measured in the same run. CONTROL=1 uses those for both."""
import os

from _hot import compare
from harness import Cluster, must

with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster:
    c = cluster.connect()
    must(c, "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, updated_at timestamptz)",
         "INSERT INTO accounts SELECT i, 0 FROM generate_series(0, 20000) i",
         "CREATE TABLE entries (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), account int, amount int)")
    for name, (debit, credit) in {"given": "ab", "drawn": "ab" if os.environ.get("CONTROL") else ["DEFAULT"] * 2}.items():
        must(c, f"""CREATE FUNCTION {name}(k int, a uuid, b uuid) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                      UPDATE accounts SET balance = balance - 1, updated_at = now() WHERE id = k;
                      UPDATE accounts SET balance = balance + 1, updated_at = now() WHERE id = 0;
                      INSERT INTO entries VALUES ({debit}, k, -1);
                      INSERT INTO entries VALUES ({credit}, 0, 1);
                    END $$""")
    compare(cluster, "given", "drawn")
