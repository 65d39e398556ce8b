"""idle_session_timeout is for idle sessions. It must not end a COPY, or cut off the rows of a DELETE that has committed."""
import os
import time

from _messages import COPY_DONE, copy_data, exchange, query
from harness import Cluster, Postgres, must, verdict

OPTIONS = "-c idle_session_timeout=" + ("0" if os.environ.get("CONTROL") else "1s")


def scenario(server):
    admin = server.connect()
    must(admin, "CREATE TABLE taps (id int PRIMARY KEY)", "CREATE TABLE outbox (id int PRIMARY KEY, body text)",
         "INSERT INTO outbox SELECT g, repeat('x', 1000) FROM generate_series(1, 20000) g")
    loader, drainer = server.connect(options=OPTIONS), server.connect(options=OPTIONS)
    exchange(loader, query("COPY taps FROM STDIN") + copy_data(b"1\n"))
    drainer.socket.sendall(query("DELETE FROM outbox RETURNING *"))
    time.sleep(4)
    loader.socket.sendall(COPY_DONE)
    loaded, drained = loader.collect(), drainer.collect()
    [(left,)] = must(admin, "SELECT count(*) FROM outbox")
    return (loaded.code or drained.code) and f"the DELETE gave {len(drained.rows)} of 20000 rows and left {left}; the COPY got {loaded.message}"


with Postgres() as postgres:
    assert not scenario(postgres)
with Cluster(3, flags=["--cores", 2]) as cluster:
    problem = scenario(cluster)
verdict(problem)
