"""A node of four partitions is at 91% of its memory, below the line of 15/16. A column is dropped, and CHECKPOINT runs beside small inserts.

None may be refused, as under 0.6. CONTROL=1 never drops the column. ROWS=999999 loads until the node is just full.
"""

import collections
import os
import threading
import time

from harness import Cluster, must, verdict

with Cluster(1, ["--partitions", 4], ["--cores", 1], memory="300MiB") as cluster:
    client, payer, rows = cluster.connect(timeout=150), cluster.connect(), 0
    must(client, "CREATE TABLE riders (id int PRIMARY KEY, phone text, rest text)", "CREATE TABLE fares (id int PRIMARY KEY, amount int)")
    insert = "INSERT INTO riders SELECT g, '5550100', repeat(md5(g::text), 30) FROM generate_series({0} + 1, {0} + 1000) g".format
    while rows < int(os.environ.get("ROWS", "212000")) and not client.run(insert(rows)).code:
        rows += 1000
    time.sleep(2)
    if not os.environ.get("CONTROL"):
        must(client, "ALTER TABLE riders DROP phone")
    sizes, codes, results = [cluster.resident_mb(0)], collections.Counter(), []
    checkpoint = threading.Thread(target=lambda: results.append(client.run("CHECKPOINT")))
    checkpoint.start()
    while checkpoint.is_alive():
        codes[payer.run(f"INSERT INTO fares VALUES ({len(sizes)}, 1)").code or "ok"] += 1
        sizes.append(cluster.resident_mb(0)), time.sleep(0.02)
    print(f"{rows} rows; from {sizes[0]} MB to {max(sizes)} MB; inserts: {dict(codes)};", end=" ")
verdict((results[0].code or codes["53200"]) and f"{codes['53200']} inserts got 53200; {results[0]}")
