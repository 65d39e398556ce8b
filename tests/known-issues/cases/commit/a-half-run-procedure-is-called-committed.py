"""08007 in a procedure's first part. If its id is `committed`, the CALL must be whole, or the error must say that it speaks of a part."""
import os

from _doubt import outcome_of
from _outage import choose, in_outage, must, time
from harness import Cluster, verdict

commit = "" if os.environ.get("CONTROL") else "COMMIT;"
with Cluster(6, flags=["--cores", "1"]) as cluster:
    key, primary, others = choose(cluster)
    must(db := cluster.connect(primary), "CREATE TABLE paid (run int, n int, PRIMARY KEY (run, n))",
         f"CREATE PROCEDURE pay_all(run int) LANGUAGE plpgsql AS $$ BEGIN FOR n IN 1..5 LOOP INSERT INTO paid VALUES (run, n); IF n = 1 AND run >= 0 THEN PERFORM pg_sleep(1); END IF; {commit} END LOOP; END $$", "CALL pay_all(-1)")
    time.sleep(0.5)
    print(error := in_outage(cluster, others, db, f"CALL pay_all({key})", float(os.environ.get("AFTER", 1.9 if commit else 0.9))))  # noqa: PLW1508
    assert error and outcome_of(db, error) == "committed", "no call in doubt committed"
    count = must(db, f"SELECT count(*) FROM paid WHERE run = {key}")[0][0]
verdict(count != "5" and "procedure" not in error["H"] and f"the CALL is called committed, with {count} of 5 payments made")
