"""A block that fails for writing on a snapshot keeps its locks when it is retried, and so can succeed.

The block reads a wallet that another client writes, takes half a second, and then emits a message. It is tried eight
times on one connection. CONTROL=1 inserts a row in place of the message.
"""

import os
import threading
import time

from harness import Cluster, must, verdict

LAST = "INSERT INTO outbox VALUES ('paid')" if os.environ.get("CONTROL") else "SELECT pg_logical_emit_message(true, 'outbox', 'paid')"
with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster:
    db, client, is_over = cluster.connect(1), cluster.connect(0), threading.Event()
    must(
        db,
        "CREATE TABLE wallets (id int PRIMARY KEY, balance int)",
        "INSERT INTO wallets VALUES (1, 0)",
        "CREATE TABLE outbox (event text)",
        "CREATE PUBLICATION events FOR TABLE outbox",
    )

    def write():
        while not is_over.wait(0.05):
            db.run("UPDATE wallets SET balance = balance * 1 + 1 WHERE id = 1")

    def commits():
        must(client, "BEGIN", "SELECT balance FROM wallets WHERE id = 1")
        time.sleep(0.5)
        print(client.run(LAST))
        return client.run("COMMIT").tag == "COMMIT"

    threading.Thread(target=write, daemon=True).start()
    has_committed = any(commits() for _ in range(8))
    is_over.set()
verdict(not has_committed and "the block failed eight times in eight")
