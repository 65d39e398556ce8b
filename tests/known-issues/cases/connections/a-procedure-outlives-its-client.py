"""A batch job that commits as it goes is killed. Its statement must stop a second later."""
import os
import time

from harness import Cluster, must, verdict

# In the control, one transaction outlasts that second.
PAUSE = 1.5 if os.environ.get("CONTROL") else 0.05

with Cluster(3, flags=["--cores", 2]) as cluster:
    admin, job = cluster.connect(1), cluster.connect(0)
    must(admin, "CREATE TABLE charges (id int PRIMARY KEY)", f"""CREATE PROCEDURE charge_all() LANGUAGE plpgsql AS $$ BEGIN
        FOR id IN 1..100000 LOOP INSERT INTO charges VALUES (id); COMMIT; PERFORM pg_sleep({PAUSE}); END LOOP; END $$""")
    must(job, "SELECT pg_advisory_lock(1)")
    job.send(b"Q", b"CALL charge_all()\0")
    time.sleep(0.3)
    job.close()
    counts = []
    for _ in range(2):
        time.sleep(5)
        counts.append(int(must(admin, "SELECT count(*) FROM charges")[0][0]))
    is_held = must(admin, "SELECT pg_try_advisory_lock(1)") == [("f",)]
verdict((is_held or counts[0] != counts[1]) and f"5 s and 10 s after the hang-up it had committed {counts} rows; lock still held: {is_held}")
