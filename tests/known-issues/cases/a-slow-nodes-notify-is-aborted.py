"""A block with a NOTIFY should get no error while no partition fails over. It gets 40001 if its own node is slow.

That node is stopped for moments, until it has lost its partitions and for long after. Another node has a listener.
"""
from harness import *
import random, threading

with Cluster(4, start=["--partitions", 16]) as cluster:
    must(cluster.connect(), "CREATE TABLE payments (id bigint PRIMARY KEY)")
    listener, errors, over = cluster.connect(1), [], threading.Event()
    must(listener, "LISTEN paid")

    def pay(number):
        node = number % 4
        connection, request = cluster.connect(node), number * 10**7
        while not over.wait(0.02):
            request += 1
            result = connection.run(f"BEGIN; INSERT INTO payments VALUES ({request}); NOTIFY paid")
            ending = connection.run("COMMIT")
            result = result if result.code else ending
            if result.code == "40001" and node == 2:
                errors.append((time.time(), result))

    def failovers():
        return sum(cluster.log(node).count("failing over") for node in range(4))

    payers = [threading.Thread(target=pay, args=[number]) for number in range(24)]
    for payer in payers:
        payer.start()
    began, seen, failed_over_at, needless = time.time(), 0, time.time(), []
    while time.time() < began + 60 and not needless:
        cluster.signal(2, signal.SIGSTOP)
        time.sleep(random.uniform(0.03, 0.18))
        cluster.signal(2, signal.SIGCONT)
        time.sleep(random.uniform(0.01, 0.1))
        listener.run(";")
        if (count := failovers()) > seen:
            seen, failed_over_at = count, time.time()
        needless = [result for at, result in errors if failed_over_at + 2 < at < time.time() - 1]
    over.set()
    for payer in payers:
        payer.join()
verdict(needless and f"with no failover in the 2 s before: {needless[0]}")
