"""16 clients each make one call. It adds to an account, takes an advisory lock, and stores the sum of all accounts."""

import os
import threading
import time

from harness import Cluster, Postgres, must, verdict

STEPS = ["UPDATE accounts SET balance = balance + 1 WHERE id = 1;", "PERFORM pg_advisory_xact_lock(7);"]
if os.environ.get("CONTROL"):
    STEPS.reverse()

with Postgres() if os.environ.get("POSTGRES") else Cluster(2, start=["--partitions", 4], flags=["--cores", 1]) as c:
    must(
        c.connect(),
        "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)",
        "INSERT INTO accounts VALUES (1, 0)",
        "CREATE TABLE totals (id int PRIMARY KEY, total bigint)",
        f"""CREATE FUNCTION pay(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN {" ".join(STEPS)} PERFORM pg_sleep(0.02);
               INSERT INTO totals SELECT n, sum(balance) FROM accounts; END $$""",
    )
    ends, began = [], time.time()

    def pay(session, n):
        ends.append((session.run(f"SELECT pay({n})").code, round(time.time() - began, 1)))

    threads = [threading.Thread(target=pay, args=(c.connect(n % 2, timeout=30), n)) for n in range(16)]
    [it.start() for it in threads], [it.join() for it in threads]
    answered = [at for code, at in ends if code != "HANG"]
    print("answered after", answered)
    verdict(len(answered) < 16 and f"{16 - len(answered)} of 16 calls had no answer after 30 s")
