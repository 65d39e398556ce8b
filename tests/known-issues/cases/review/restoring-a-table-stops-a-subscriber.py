"""`restore --table` beside a publication of all tables. The subscriber has been given the new table beforehand."""
import os
import time

from _archive import archived_instant, rescue
from harness import Cluster, Postgres, must, verdict

with Cluster(3, flags=["--cores", 2]) as cluster, Postgres() as postgres:
    ours, theirs = cluster.connect(), postgres.connect()
    for side in ours, theirs:
        must(side, "CREATE TABLE cards (id int PRIMARY KEY)")
    must(ours, "INSERT INTO cards VALUES (1)", "CREATE PUBLICATION everything FOR ALL TABLES")
    must(theirs, "CREATE TABLE rescue (id int)",
         f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={cluster.port} user=shardline dbname=shardline' PUBLICATION everything")

    def arrives(card):
        must(ours, f"INSERT INTO cards VALUES ({card})")
        deadline = time.time() + 25
        while time.time() < deadline:
            if must(theirs, f"SELECT 1 FROM cards WHERE id = {card}"):
                return True
            time.sleep(0.2)

    assert arrives(2), "the subscription did not start"
    instant = archived_instant(cluster)
    if os.environ.get("CONTROL"):
        must(ours, "CREATE TABLE rescue (id int)", "INSERT INTO rescue SELECT * FROM cards")
    else:
        done = rescue(cluster, instant, "cards", "rescue")
        assert not done.returncode, done.stderr
    if arrives(3):
        verdict("")
    errors = [line.split("ERROR:")[1].strip() for line in open(f"{postgres.dir}/log") if "ERROR:" in line]  # noqa: SIM115
    verdict(f"a later row did not reach the subscriber in 25 s: {errors[-1:]}")
