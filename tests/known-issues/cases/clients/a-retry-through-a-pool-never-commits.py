"""A block reads a busy row, thinks for 0.4 s, and inserts. It is retried as a pool would retry it: the connection
goes back, serves another request, and is taken again. CONTROL=1 retries with nothing in between."""

import os
import threading
import time

from harness import Cluster, must, verdict

TRIES = 12
BETWEEN = {
    "another request": ["BEGIN", "SELECT cents FROM accounts WHERE id = 2", "COMMIT"],
    "asyncpg's reset": ["SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL"],
}


def commits(connection, between):
    for _ in range(TRIES):
        must(connection, "BEGIN", "SELECT cents FROM accounts WHERE id = 1")
        time.sleep(0.4)
        code = connection.run("INSERT INTO statements VALUES (1)").code
        assert code in (None, "40001"), code
        if connection.run("COMMIT").tag == "COMMIT":
            return True
        if not os.environ.get("CONTROL"):
            must(connection, *between)
    return False


with Cluster(3) as cluster:
    must(
        cluster.connect(),
        "CREATE TABLE accounts (id int PRIMARY KEY, cents bigint)",
        "INSERT INTO accounts VALUES (1, 0), (2, 0)",
        "CREATE TABLE statements (account int)",
    )
    done = threading.Event()

    def pay(connection):
        while not done.wait(0.02):
            connection.run("UPDATE accounts SET cents = cents + 1 WHERE id = 1")

    threading.Thread(target=pay, args=[cluster.connect(1)], daemon=True).start()
    starved = [name for name, between in BETWEEN.items() if not commits(cluster.connect(), between)]
    done.set()
    verdict(starved and f"all {TRIES} tries got 40001, with this between them: {starved}")
