"""A change of schema should cost a node one load of it. Each session that comes during that load makes one of its own, so all of them wait for the sum."""
from harness import *

with Cluster(1) as cluster:
    admin = cluster.connect()
    columns = ", ".join(f"c{n} int CHECK (c{n} > 0)" for n in range(40))
    must(admin, *(f"CREATE TABLE t{n} (id int PRIMARY KEY, {columns})" for n in range(120)))

    def wait_of(count, change):
        sessions = [cluster.connect() for _ in range(count)]
        must(admin, change)
        began = time.time()
        for session in sessions:
            session.send(b"Q", b"SELECT id FROM t0 WHERE id = 1\0")
        for session in sessions:
            must(session, ";")  # Ends with the answer to the first.
        waited = time.time() - began
        for session in sessions:
            session.close()
        return waited

    alone = max(wait_of(1, f"CREATE TABLE one{n} (id int)") for n in range(5))
    unchanged = max(wait_of(80, ";") for _ in range(5))
    together = max(wait_of(80, f"CREATE TABLE many{n} (id int)") for n in range(5))
verdict(together > 3 * (alone + unchanged) and f"after a change one session waited {alone:.3f} s, and 80 waited {together:.3f} s; with none, {unchanged:.3f} s")
