"""An UPDATE of a whole table waits many times as long as the blocks that overlap on its rows last."""
import random, threading, time

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 8]) as cluster:
    client = cluster.connect(timeout=60)
    must(client, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 8), 0")
    is_over = threading.Event()

    def keep_busy(id):
        own, dice = cluster.connect(id % 3, timeout=60), random.Random(id)
        while not is_over.is_set():
            must(own, "BEGIN", f"UPDATE t SET n = n * 1 + 1 WHERE id = {id} RETURNING n")
            time.sleep(dice.uniform(0.1, 0.4))
            must(own, "COMMIT")

    threads = [threading.Thread(target=keep_busy, args=(id,), daemon=True) for id in range(1, 9)]
    for thread in threads:
        thread.start()
    time.sleep(1)
    began = time.time()
    must(client, "UPDATE t SET n = n * 1 + 1")
    took = time.time() - began
    is_over.set()
    for thread in threads:
        thread.join()
verdict(took > 5 and f"the update took {took:.1f} s beside blocks of 0.4 s at most")
