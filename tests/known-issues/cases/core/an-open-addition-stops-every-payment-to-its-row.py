"""A block that has only added to a row stays open for 3 s, beside one-shot payments that add and take a serial id.
hot-rows.md: "Those that only add still share the row with them." CONTROL=1: the payments take no serial id."""

import collections
import os
import threading
import time

from harness import Cluster, must, verdict

entry = "INSERT INTO entries VALUES (0, k)" if os.environ.get("CONTROL") else "INSERT INTO entries (account) VALUES (k)"
ADD = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
with Cluster(3, start=["--partitions", 6]) as c:
    block, done, is_over = c.connect(), [], False
    must(
        block,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE entries (id bigserial, account int)",
        "INSERT INTO accounts VALUES (1, 0)",
        f"CREATE FUNCTION pay(k int) RETURNS void LANGUAGE plpgsql AS $$BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = k; {entry}; END$$",
    )

    def client(node, kind, sql, pause):
        link = c.connect(node)
        while not is_over:
            link.run(sql).code or done.append((kind, time.time()))
            time.sleep(pause)

    work = [("payments", "SELECT pay(1)", 0)] * 8 + [("additions", ADD, 0.01)] * 2
    threads = [threading.Thread(target=client, args=(n % 3, *it)) for n, it in enumerate(work)]
    [it.start() for it in threads]
    time.sleep(2)
    must(block, "BEGIN", ADD)
    began = time.time()
    time.sleep(3)
    is_over = True
    must(block, "COMMIT")
    [it.join() for it in threads]
    before, during = (collections.Counter(kind for kind, at in done if began + a < at < began + a + 2) for a in (-2, 0.9))
print("in 2 s before:", dict(before), " in 2 s beside the open block:", dict(during))
verdict(len(during) < 2 and "an open block that has only added stops the payments, and the plain additions too")
