"""Expiry's triggers delete a published row only once every slot has acknowledged it.

The publication has only inserts, and its slot is never read. A row is inserted, and then gets another key.
CONTROL=1 changes another column.
"""

import os
import time

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 8], flags=["--cores", 1]) as cluster:
    db = cluster.connect()
    must(
        db,
        "CREATE TABLE trips (id int PRIMARY KEY, ends timestamptz) WITH (ttl_expiration_expression = 'ends')",
        "CREATE TABLE fares (id int PRIMARY KEY, trip int, amount int)",
        "CREATE FUNCTION drop_fares() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM fares WHERE trip = OLD.id; RETURN NULL; END'",
        "CREATE TRIGGER drop_fares AFTER DELETE ON trips FOR EACH ROW EXECUTE FUNCTION drop_fares()",
        "CREATE PUBLICATION archive FOR TABLE fares WITH (publish = 'insert')",
        "SELECT pg_create_logical_replication_slot('archive', 'pgoutput')",
        "SELECT shardline_resume_expiry('fares')",
        "INSERT INTO fares VALUES (1, 1, 5)",
        f"UPDATE fares SET {'amount' if os.environ.get('CONTROL') else 'id'} = 2",
        "INSERT INTO trips VALUES (1, now())",
    )
    time.sleep(22)
    is_kept = must(db, "SELECT FROM fares")
verdict(not is_kept and "expiry deleted a row whose insert the slot has not acknowledged")
