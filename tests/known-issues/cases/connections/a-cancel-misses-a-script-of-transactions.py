"""A script of many short transactions is sent as one message, and canceled. The rest of it must not be committed."""
import os
import time

from harness import Cluster, must, verdict

COUNT = 5000
# A savepoint keeps a transaction from being sent whole.
EACH = "BEGIN; SAVEPOINT s; {}; COMMIT;" if os.environ.get("CONTROL") else "BEGIN; {}; COMMIT;"

with Cluster(3, flags=["--cores", 2]) as cluster:
    admin, missed = cluster.connect(1), []
    must(admin, "CREATE TABLE cards (id int PRIMARY KEY)")
    left = lambda: int(must(admin, "SELECT count(*) FROM cards")[0][0])
    for _ in range(8):
        must(admin, f"INSERT INTO cards SELECT generate_series(1, {COUNT}) ON CONFLICT DO NOTHING")
        c = cluster.connect(0)
        [(pid,)] = must(c, "SELECT pg_backend_pid()")
        c.send(b"Q", "".join(EACH.format(f"DELETE FROM cards WHERE id = {id + 1}") for id in range(COUNT)).encode() + b"\0")
        while left() > COUNT - 50:
            time.sleep(0.01)
        assert must(admin, f"SELECT pg_cancel_backend({pid})") == [("t",)]
        at_cancel = left()
        if c.collect().code is None and at_cancel > COUNT / 2:
            missed.append(at_cancel - left())
verdict(missed and f"{len(missed)} of 8 cancels were dropped, and these many rows were deleted after them: {missed}")
