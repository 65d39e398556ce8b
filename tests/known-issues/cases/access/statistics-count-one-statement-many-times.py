"""One CALL that commits ten times takes a second, and one COPY loads 100,000 rows.
pg_stat_statements must count each once, and the slow CALL must be logged."""
import os
import time

from harness import Cluster, must, verdict

commit, rows = ("", 100) if os.environ.get("CONTROL") else ("COMMIT;", 100_000)

with Cluster(1, flags=["--cores", 1]) as cluster:
    admin = cluster.connect()
    must(admin, "CREATE TABLE t (id int PRIMARY KEY, note text)",
         "CREATE PROCEDURE batch() LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..10 LOOP"
         f" INSERT INTO t VALUES (-i); PERFORM pg_sleep(0.1); {commit} END LOOP; END $$",
         "SET log_min_duration_statement = '800ms'", "CALL batch()")
    assert admin.run("COPY t FROM STDIN", b"".join(b"%d\t%s\n" % (i, b"x" * 30) for i in range(rows))).tag == f"COPY {rows}"
    time.sleep(0.5)
    counts = must(admin, "SELECT query, calls, round(max_exec_time) FROM pg_stat_statements WHERE query ~ '^(CALL|COPY)'")
    wrong = [f"one {query} counts as {calls} calls of at most {most} ms" for query, calls, most in counts if calls != "1"]
    if "CALL batch()" not in cluster.log(0):
        wrong.append("a CALL of over 1,000 ms is not in a log of those over 800 ms")
    verdict("; ".join(wrong))
