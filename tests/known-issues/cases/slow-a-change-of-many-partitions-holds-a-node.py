"""No statement should keep a node from its other clients, or have it failed over (promise 6).

Seen: the wait grows with the number of tables and indexes that a statement changes.
"""
from harness import *
import threading

with Cluster(3, memory="4GiB") as c:
    changer, other, waits, problems = c.connect(0, timeout=300), c.connect(1, timeout=300), [0], []
    must(changer, "CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY LIST (id)", "SET statement_timeout = '60s'")
    columns = [f"c{n}" for n in range(31)]
    for table in ["wide", "wider"]:
        must(changer, f"CREATE TABLE {table} (id int PRIMARY KEY, {' int, '.join(columns)} int) PARTITION BY LIST (id)")
        must(changer, *(f"CREATE INDEX ON {table} ({column})" for column in columns))

    asking = threading.Lock()

    def ask():
        while True:
            with asking:
                began = time.time()
                other.run("SELECT 1")
                waits.append(time.time() - began)
            time.sleep(0.02)

    def partitions(table, count):
        for first in range(0, count, 50):
            yield ";".join(f"CREATE TABLE {table}{n} PARTITION OF {table} FOR VALUES IN ({n})" for n in range(first, first + 50))

    threading.Thread(target=ask, daemon=True).start()
    last = "CREATE TABLE last PARTITION OF t FOR VALUES IN (-1)"
    statements = [*partitions("t", 2000), "CREATE INDEX ON t (v)", last, "DROP TABLE t", *partitions("wide", 300), "DROP TABLE wide"]
    for statement in [*statements, *partitions("wider", 900)]:
        code = changer.run(statement).code
        time.sleep(0.5)
        # A question that is still unanswered counts too.
        with asking:
            failovers = sum(c.log(node).count("failing over") for node in range(3))
        if code or failovers or max(waits) >= 0.5:
            problems.append(f"SELECT 1 waited {max(waits):.1f} s beside {statement[:40]}, which gave {code}, with {failovers} failovers")
            break
verdict(problems and problems[0])
