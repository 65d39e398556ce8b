"""An upsert that only adds gets no escrow lock if its table has a second unique column, so it waits for an open addition."""

from harness import Cluster, must, verdict

with Cluster(1, start=["--partitions", 4]) as cluster:
    holder, payer = cluster.connect(0), cluster.connect(0)
    must(payer, "SET lock_timeout = '2s'")
    codes = []
    for table, unique in [("plain", ""), ("named", "UNIQUE")]:
        must(holder, f"CREATE TABLE {table} (id int PRIMARY KEY, name text {unique}, n bigint)", f"INSERT INTO {table} VALUES (1, 'a', 0)")
        must(holder, "BEGIN", f"UPDATE {table} SET n = n + 1 WHERE id = 1")
        codes.append(payer.run(f"INSERT INTO {table} VALUES (1, 'a', 1) ON CONFLICT (id) DO UPDATE SET n = {table}.n + 1").code)
        must(holder, "ROLLBACK")
    assert not codes[0], codes
    verdict(codes[1] == "55P03" and "the upsert waited for the open addition")
