"""One-shot payments add to a busy account, insert an entry with a serial id, and notify (FORM=lock: or first take their
own advisory lock). Release 0.6 lets them share the account. CONTROL=1: the entry takes no serial id."""

import os
import threading
import time

from harness import Cluster, must, verdict

POST = "UPDATE accounts SET balance = balance + 1 WHERE id = 1; INSERT INTO entries " + ("VALUES (0)" if os.environ.get("CONTROL") else "DEFAULT VALUES")
EXTRA = "SELECT pg_advisory_xact_lock({0}); " + POST if os.environ.get("FORM") == "lock" else POST + "; SELECT pg_notify('paid', '{0}')"
with Cluster(3, start=["--partitions", 6], flags=["--cores", 1]) as c:
    links = [c.connect(n % 3) for n in range(48)]
    must(links[0], "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE entries (id bigserial)", "INSERT INTO accounts VALUES (1, 0)")

    def commits(sql):
        done, until = [], time.time() + 3

        def client(n):
            while time.time() < until:
                links[n].run(sql.format(n)).code or done.append(n)

        threads = [threading.Thread(target=client, args=(n,)) for n in range(len(links))]
        [it.start() for it in threads]
        [it.join() for it in threads]
        return len(done)

    plain, extra = commits(POST), commits(EXTRA)
print("in 3 s, plain:", plain, " with the extra statement:", extra)
verdict(5 * extra < plain and "the payments commit one at a time")
