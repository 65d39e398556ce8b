"""A transaction with LISTEN and SET gets 08007 and commits. Its session must listen and have the setting, or be closed."""
import os

from _doubt import outcome_of
from _outage import choose, in_outage, must, time
from harness import Cluster, verdict

with Cluster(6, flags=["--cores", "1"]) as cluster:
    key, primary, others = choose(cluster)
    must(db := cluster.connect(primary), "CREATE TABLE worker (id int PRIMARY KEY)")
    time.sleep(0.5)
    must(db, "BEGIN", f"INSERT INTO worker VALUES ({key})", "LISTEN jobs", "SET TimeZone = 'Asia/Tokyo'")
    print(error := in_outage(cluster, [] if os.environ.get("CONTROL") else others, db, "COMMIT"))
    assert outcome_of(cluster.connect(), error) == "committed", "it did not commit"
    assert must(cluster.connect(), "NOTIFY jobs", "TABLE worker")
    time.sleep(2)
    try:
        db.send(b"Q", b"SELECT 1\0")
        heard = b"A" in list(iter(lambda: db.receive()[0], b"Z"))
    except ConnectionError:
        verdict(None)
    zone = must(db, "SHOW TimeZone")[0][0]
verdict((not heard or zone != "Asia/Tokyo") and f"committed, but notification heard: {heard}, and TimeZone: {zone}")
