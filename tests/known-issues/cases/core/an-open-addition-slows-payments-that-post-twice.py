"""One-shot payments post to one account (an addition, then an entry with a serial id), and then to another.
A block that has only added to the second stays open. CONTROL=1: the payments take both ids last."""

import os
import threading
import time

from harness import Cluster, must, verdict

ADD, ENTER = "UPDATE accounts SET balance = balance + 1 WHERE id = {};", "INSERT INTO entries DEFAULT VALUES;"
steps = [ADD.format(1), ADD.format(2), ENTER, ENTER] if os.environ.get("CONTROL") else [ADD.format(1), ENTER, ADD.format(2), ENTER]
with Cluster(3, start=["--partitions", 6]) as c:
    block, done, is_over = c.connect(), [], False
    must(
        block,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE entries (id bigserial)",
        "INSERT INTO accounts VALUES (1, 0), (2, 0)",
        f"CREATE FUNCTION pay() RETURNS void LANGUAGE plpgsql AS $$BEGIN {' '.join(steps)} END$$",
    )

    def client(node):
        link = c.connect(node)
        while not is_over:
            link.run("SELECT pay()").code or done.append(time.time())

    threads = [threading.Thread(target=client, args=(n % 3,)) for n in range(96)]
    [it.start() for it in threads]
    time.sleep(3)
    must(block, "BEGIN", ADD.format(2))
    began = time.time()
    time.sleep(3)
    is_over = True
    must(block, "COMMIT")
    [it.join() for it in threads]
    before, during = (sum(began + a < at < began + a + 2 for at in done) for a in (-2, 0.9))
print("in 2 s before:", before, " in 2 s beside the open block:", during)
verdict(3 * during < 2 * before and "an open block that has only added slows the payments by over a third")
