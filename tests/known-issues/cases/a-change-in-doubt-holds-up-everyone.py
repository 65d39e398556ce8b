"""A change of schema should cost other transactions a few round trips at most (promise 5).

Seen: only a change's coordinator can say that it has not been decided. So beside frequent changes, that node holds up
payments that do not need it if it hesitates.
"""
from harness import *
import threading

PAUSE = 0.2

with Cluster(5, start=["--partitions", 16]) as c:
    changer, payer, is_over = c.connect(3), c.connect(0), False
    must(payer, "CREATE TABLE a (id int PRIMARY KEY, n int)", "INSERT INTO a SELECT generate_series(1, 200), 0")
    (row,), = must(payer, """SELECT min(id) FROM a JOIN shardline_partitions ON partition = shardline_share(id, 16)
        WHERE primary_node = 'node-0' AND 'node-3' NOT IN (backup_node, arbiter_node)""")
    (system,) = must(payer, "SELECT primary_node, backup_node FROM shardline_partitions WHERE partition = 0")
    voter = next(node for node in (1, 2, 4) if f"node-{node}" not in system)

    def payments_held_up():
        held = 0
        for _ in range(12):
            # A late vote keeps a change in doubt until its coordinator has stopped.
            c.signal(voter, signal.SIGSTOP)
            time.sleep(PAUSE / 4)
            c.signal(3, signal.SIGSTOP)
            c.signal(voter, signal.SIGCONT)
            (timer := threading.Timer(PAUSE, c.signal, [3, signal.SIGCONT])).start()
            time.sleep(PAUSE / 10)
            began = time.time()
            must(payer, f"UPDATE a SET n = n + 1 WHERE id = {row}")
            held += time.time() - began > 0.7 * PAUSE
            timer.join()
            time.sleep(PAUSE)
        return held

    def change():
        while not is_over:
            changer.run(f"CREATE OR REPLACE FUNCTION unused() RETURNS int RETURN {time.time_ns() % 10**9}")

    alone = payments_held_up()
    (thread := threading.Thread(target=change)).start()
    beside = payments_held_up()
    is_over = True
    thread.join()
verdict(beside > alone and f"{beside} of 12 payments waited for a node that they do not need, and {alone} with no change beside them")
