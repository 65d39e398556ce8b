"""One client asks, three times, for a table that is too big for one statement, and is rightly refused. The nodes' rows take under a third of their memory.
Other clients' small inserts and reads must go on, and no node may pass its limit. CONTROL=1 leaves out the big read."""
import collections
import itertools
import os
import threading
import time

from harness import Cluster, must, verdict

LIMIT, WIDTH = 512, 30000
over, failed, ids, peak = threading.Event(), collections.Counter(), itertools.count(), [0] * 3


def work(node, sql):
    db = c.connect(node)
    while not over.wait(0.01):
        peak[node] = max(peak[node], c.resident_mb(node))
        if code := db.run(sql.replace("#", str(next(ids)))).code:
            failed[sql[:6], code] += 1


with Cluster(3, start=["--partitions", 12], flags=["--cores", 1], memory=f"{LIMIT}MiB") as c:
    admin, batch = c.connect(), 300_000 // WIDTH
    must(admin, "CREATE TABLE big (id int PRIMARY KEY, pad text); CREATE TABLE payments (id int PRIMARY KEY)")
    for n in range(LIMIT * 4 // 3):
        must(admin, f"INSERT INTO big SELECT {n * batch} + generate_series(1, {batch}), repeat('x', {WIDTH})")
    time.sleep(3)
    print("MiB at rest:", [c.resident_mb(node) for node in range(3)])
    work_of_others = ["INSERT INTO payments VALUES (#)", "SELECT column_name FROM information_schema.columns WHERE table_name = 'payments'"]
    threads = [threading.Thread(target=work, args=it) for it in itertools.product(range(3), work_of_others)]
    [it.start() for it in threads]
    for _ in range(3):
        time.sleep(2)
        print(os.environ.get("CONTROL") or admin.run("SELECT * FROM big").code, end=" ")
    time.sleep(2)
    over.set(), [it.join() for it in threads]
print("at most:", peak)
verdict(failed and f"others were refused: {dict(failed)}" or max(peak) > LIMIT and f"a node of {LIMIT} MiB took {max(peak)}")
