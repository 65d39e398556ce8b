"""An UPDATE of a range waits several times as long as the blocks that overlap on its rows last."""
import random, threading, time

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 8]) as cluster:
    client = cluster.connect(timeout=60)
    must(client, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 200), 0")
    is_over = threading.Event()

    def keep_busy(id):
        own, dice = cluster.connect(id % 3, timeout=60), random.Random(id)
        while not is_over.is_set():
            must(own, "BEGIN", f"UPDATE t SET n = n * 1 + 1 WHERE id = {id} RETURNING n")
            time.sleep(dice.uniform(0.1, 0.4))
            must(own, "COMMIT")

    threads = [threading.Thread(target=keep_busy, args=(id,), daemon=True) for id in range(1, 5)]
    for thread in threads:
        thread.start()
    times = []
    for _ in range(5):
        time.sleep(0.5)
        began = time.time()
        must(client, "UPDATE t SET n = n * 1 + 1 WHERE id < 5")
        times.append(time.time() - began)
    is_over.set()
    for thread in threads:
        thread.join()
median = sorted(times)[2]
verdict(median > 0.8 and f"the update took {median:.1f} s beside blocks of 0.4 s at most")
