"""An open block has changed three closed wallets, which no index finds. A payment from an open one should not wait for it."""
from _both import check
from harness import Cluster, Postgres, must


def scenario(server: Cluster | Postgres) -> str:
    job, payer = server.connect(), server.connect(1)
    must(job, "CREATE TABLE wallets (id int PRIMARY KEY, balance int, is_closed bool)",
         "INSERT INTO wallets SELECT n, 1000, n % 100 = 0 FROM generate_series(1, 300) n")
    must(job, "BEGIN", "UPDATE wallets SET balance = 0 WHERE is_closed")
    must(payer, "SET lock_timeout = '3s'")
    result = payer.run("UPDATE wallets SET balance = balance - 1 WHERE id = 7")
    return f"the payment got {result}" if result.code else ""


check(scenario)
