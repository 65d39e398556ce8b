"""On a full node, an update that renumbers wide rows must succeed or get 53200. No two of its keys are equal, so 23505 is false.

CONTROL=1 does not fill the nodes.
"""

import collections
import os
import time

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 3], flags=["--cores", 1], memory="400MiB") as cluster:
    client = cluster.connect()
    must(
        client,
        "CREATE TABLE filler (id int PRIMARY KEY, v text)",
        "CREATE TABLE docs (owner int, id int, v text, PRIMARY KEY (owner, id))",
        "INSERT INTO docs SELECT o, i, 'short' FROM generate_series(1, 6) o, generate_series(1, 55) i",
    )
    key = refusals = 0
    while refusals < 40 and not os.environ.get("CONTROL"):
        last = key + (199 if refusals < 10 else 0)
        if client.run(f"INSERT INTO filler SELECT i, repeat('x', 2000) FROM generate_series({key}, {last}) i").code:
            refusals += 1
            time.sleep(0.05)
        key += 200
    answers, false = collections.Counter(), None
    for owner in list(range(1, 7)) * 15:
        must(client, "BEGIN")
        result = client.run(f"UPDATE docs SET owner = abs(owner), id = id - 1, v = repeat('y', 20000) WHERE owner = {owner}")
        must(client, "ROLLBACK")
        answers[result.code, result.detail] += 1
        if result.code == "23505":
            false = f"an update that makes no two keys equal got {result}: {result.detail}"
    print(dict(answers))
verdict(false)
