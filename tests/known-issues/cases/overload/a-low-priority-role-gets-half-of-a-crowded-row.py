"""While transactions queue, a role of low priority gets about one turn in 32.

A hundred clients of each of two roles send a payment of about 10 ms to one row, more than it can serve.
CONTROL=1 gives each client a row of its own, so that they queue elsewhere.
"""

import collections
import os
import threading
import time

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 16], flags=["--cores", 1]) as cluster:
    must(
        cluster.connect(0),
        "CREATE TABLE accounts (id int PRIMARY KEY, v int)",
        "INSERT INTO accounts SELECT generate_series(0, 999), 0",
        "CREATE USER gates PASSWORD 'x'",
        "CREATE USER batch PASSWORD 'x'",
        "ALTER ROLE batch SET shardline.priority = low",
        "GRANT ALL ON accounts TO gates, batch",
        "CREATE FUNCTION pay(k int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN UPDATE accounts SET v = v * 1 + 1 WHERE id = k; PERFORM sum(i) FROM generate_series(1, 100000) i; END $$",
    )
    clients = [(role, cluster.connect(0, role, password="x")) for role in ["gates", "batch"] * 100]
    counts, began = collections.Counter(), time.time()

    def work(key, role, client):
        while time.time() < began + 15:
            code = client.run(f"SELECT pay({key if os.environ.get('CONTROL') else 0})").code
            counts[role, code or "paid"] += time.time() > began + 3
            time.sleep(0.05)

    threads = [threading.Thread(target=work, args=[key, *it]) for key, it in enumerate(clients)]
    [it.start() for it in threads], [it.join() for it in threads]
print(dict(counts))
gates, batch = counts["gates", "paid"], counts["batch", "paid"]
verdict(
    counts["gates", "40001"] > gates / 10
    and batch > gates / 4
    and f"the role of low priority got {batch} turns and the other {gates}, while {counts['gates', '40001']} of the other's were refused"
)
