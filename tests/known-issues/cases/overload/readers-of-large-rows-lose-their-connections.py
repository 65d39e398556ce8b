"""Sixty clients of one node read rows of 8 MB. They may get 53200, but none should lose its connection."""
import threading
import time

from harness import Cluster, must, verdict

lost = []


def read(client, row):
    for _ in range(10):
        result = client.run(f"SELECT v FROM t WHERE id = {row}")
        if result.code not in (None, "53200"):
            lost.append(result)
            return
        time.sleep(0.3)


with Cluster(3, flags=["--cores", 1], memory="512MiB") as cluster:
    must(cluster.connect(), "CREATE TABLE t (id int PRIMARY KEY, v text)", *(f"INSERT INTO t VALUES ({row}, repeat('x', 8000000))" for row in range(6)))
    readers = [threading.Thread(target=read, args=(cluster.connect(), number % 6)) for number in range(60)]
    for reader in readers:
        reader.start()
    for reader in readers:
        reader.join()
verdict(lost and f"{len(lost)} connections were closed: {lost[0]}")
