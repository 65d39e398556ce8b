"""Clients outside a block stop reading their results. The timeout must end them, or others' reports get 53200 for good."""
import os
import time

from harness import Cluster, must, verdict

with Cluster(3, flags=["--cores", 1], memory="256MiB") as cluster:
    other = cluster.connect(0)
    must(other, "CREATE TABLE taps (id int PRIMARY KEY, note text)", "INSERT INTO taps SELECT g, repeat('x', 1000) FROM generate_series(1, 15000) g",
         "ALTER DATABASE shardline SET idle_in_transaction_session_timeout = '2s'")
    stalled = [cluster.connect(0) for _ in range(12)]
    for number, c in enumerate(stalled):
        if os.environ.get("CONTROL"):
            must(c, "BEGIN")
        c.send(b"Q", b"SELECT * FROM taps\0" if number else b"COPY taps FROM STDIN\0")
        time.sleep(0.2)
    time.sleep(10)
    [(active,)] = must(other, "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()")
    report = other.run("SELECT * FROM taps")
verdict(active != "0" and f"{active} stalled sessions outlived a timeout of 2 s by 8 s, and another client's report got {report.code or 'its rows'}")
