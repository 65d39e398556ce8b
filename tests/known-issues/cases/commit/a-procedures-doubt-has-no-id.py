"""A procedure that says COMMIT gets 08007 for a later part. The error must have an id, and its outcome must be true."""
import os
import time

from _doubt import in_outage, outcome_of
from harness import Cluster, must, verdict

problem, commit = None, "" if os.environ.get("CONTROL") else "COMMIT;"
with Cluster(3, flags=["--cores", "1"]) as cluster:
    db = cluster.connect()
    must(db, "CREATE TABLE paid (run int, n int, PRIMARY KEY (n, run))",
         f"CREATE PROCEDURE pay_all(run int) LANGUAGE plpgsql AS $$ BEGIN FOR n IN 1..{1000000 if commit else 1} LOOP INSERT INTO paid VALUES (run, n); {commit} END LOOP; END $$")
    for run in range(6):
        if commit:
            db.send(b"Q", f"CALL pay_all({run})\0".encode())
            time.sleep(0.3)
        error = in_outage(cluster, db, None if commit else f"CALL pay_all({run})")
        print(error.get("C"), outcome := outcome_of(db, error))
        if error.get("C") == "08007":
            problem = outcome == "no id" and f"08007 has no id for shardline_outcome; its hint is: {error.get('H')}"
            break
        cluster.control("wait")
verdict(problem)
