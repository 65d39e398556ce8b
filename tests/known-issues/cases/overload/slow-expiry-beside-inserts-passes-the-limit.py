"""Clients fill three nodes of 200 MiB with rows that expire after 35 s, and retry what is refused. Payments and reports run beside them."""
import threading
import time
from random import randint

from harness import Cluster, must, verdict

LOADS = [
    (0.04, lambda: f"INSERT INTO f SELECT {randint(1, 10**14)}000 + i, repeat(md5(i::text), {randint(5, 40)}), now() + '35 s' FROM generate_series(1, 300) i"),
    (0.01, lambda: f"UPDATE w SET b = b - 1 WHERE id = {randint(1, 20000)}; UPDATE w SET b = b + 1 WHERE id = {randint(1, 20000)}"),
    (0.5, lambda: "SELECT id, sum(b) FROM w GROUP BY 1 ORDER BY 2 LIMIT 3"),
    (0.5, lambda: "SELECT count(DISTINCT v || id) FROM f"),
    (0.5, lambda: "SELECT count(*) FROM information_schema.columns"),
]


def repeat(client, pause, statement):
    while not stop.wait(pause):
        client.run(statement())


with Cluster(3, flags=["--cores", 1], memory="200MiB") as cluster:
    must(cluster.connect(), "CREATE TABLE f (id bigint PRIMARY KEY, v text, at timestamptz) WITH (ttl_expiration_expression = 'at')",
         "CREATE TABLE w (id int PRIMARY KEY, b bigint)", "INSERT INTO w SELECT i, 0 FROM generate_series(1, 20000) i")
    stop, peak, end = threading.Event(), 0, time.time() + 210
    clients = [threading.Thread(target=repeat, args=(cluster.connect(node), *load)) for load in LOADS for node in range(3)]
    for client in clients:
        client.start()
    while time.time() < end and peak <= 205:
        time.sleep(0.1)
        peak = max(peak, *map(cluster.resident_mb, range(3)))
    stop.set()
    for client in clients:
        client.join()
verdict(peak > 200 and f"a node of 200 MiB took {peak}")
