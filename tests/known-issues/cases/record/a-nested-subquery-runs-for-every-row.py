"""A subquery that depends on no row must run once, inside an EXISTS too. The control names it in a WITH."""
import os
import time

from harness import Cluster, must, verdict

QUERY = "SELECT count(*) FROM cards c WHERE NOT EXISTS (SELECT FROM wallets w WHERE w.id = c.id AND w.balance > (SELECT {}))"
if os.environ.get("CONTROL"):
    query = "WITH least_fare AS MATERIALIZED (SELECT min(price) price FROM fares) " + QUERY.format("price FROM least_fare").replace("wallets w", "wallets w, least_fare f").replace("(SELECT price FROM least_fare)", "f.price")
else:
    query = QUERY.format("min(price) FROM fares")
with Cluster(3, flags=["--cores", 1]) as cluster:
    must(db := cluster.connect(), "CREATE TABLE cards (id int PRIMARY KEY); CREATE TABLE wallets (id int PRIMARY KEY, balance int); CREATE TABLE fares (id int PRIMARY KEY, price int)",
         "INSERT INTO cards SELECT generate_series(1, 80000)", "INSERT INTO wallets SELECT id, id FROM cards",
         "INSERT INTO fares SELECT i, i + 4 FROM generate_series(1, 300) i", "SET statement_timeout = '12s'")
    began = time.time()
    result = db.run(query)
    print(f"{time.time() - began:.2f} s")
verdict(result.rows != [("5",)] and repr(result))
