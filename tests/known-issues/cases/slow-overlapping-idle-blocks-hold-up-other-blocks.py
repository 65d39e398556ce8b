"""While a whole table's UPDATE waits for idle blocks that always overlap, its tries hold up short blocks on other rows."""
import threading, time

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 8]) as cluster:
    client = cluster.connect(timeout=60)
    must(client, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 200), 0")

    def idle(id):
        own = cluster.connect(id % 3, timeout=60)
        time.sleep(id - 1)
        must(own, "BEGIN", f"UPDATE t SET n = n * 1 + 1 WHERE id = {id} RETURNING n")
        time.sleep(2)
        must(own, "COMMIT")

    threads = [threading.Thread(target=idle, args=(id,), daemon=True) for id in range(1, 13)]
    for thread in threads:
        thread.start()
    time.sleep(0.3)
    update = threading.Thread(target=must, args=(cluster.connect(timeout=60), "UPDATE t SET n = n * 1 + 1"), daemon=True)
    update.start()
    longest = 0
    while update.is_alive():
        began = time.time()
        must(client, "BEGIN", "UPDATE t SET n = n * 1 + 1 WHERE id = 100", "COMMIT")
        longest = max(longest, time.time() - began)
        time.sleep(0.01)
    for thread in threads:
        thread.join()
verdict(longest > 0.4 and f"a payment on another row waited {longest:.1f} s")
