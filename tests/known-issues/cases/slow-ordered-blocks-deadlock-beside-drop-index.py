"""Blocks that lock their rows in order should get no 40P01 beside a change of their table.

Seen: about one block in 25,000, while an index is made and dropped. So a run may well not show it.
"""
import random, threading
from harness import *

victims, end = [], time.time() + 120


def pay(connection):
    while time.time() < end and not victims:
        rows = sorted(random.sample(range(1, 13), 2))
        for statement in ["BEGIN", *(f"UPDATE a SET n = n + 1 WHERE id = {it}" for it in rows), "COMMIT"]:
            if connection.run(statement).code == "40P01":
                victims.append(statement)


with Cluster(3, start=["--partitions", 32]) as c:
    admin = c.connect(0)
    must(admin, "CREATE TABLE a (id int PRIMARY KEY, n bigint)", "INSERT INTO a SELECT generate_series(1, 12), 0")
    payers = [threading.Thread(target=pay, args=[c.connect(it % 3)]) for it in range(12)]
    for payer in payers:
        payer.start()
    while any(it.is_alive() for it in payers):
        admin.run("CREATE INDEX a_n ON a (n)")
        admin.run("DROP INDEX a_n")
verdict(victims and f"40P01 at {victims[0]}")
