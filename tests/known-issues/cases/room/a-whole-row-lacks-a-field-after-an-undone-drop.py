"""A procedure holds a row, drops a column, and rolls that back. It then archives the row as JSON, which must have the fare.
An error would do. CONTROL=1 leaves the drop out."""
import os

from _server import server
from harness import must, verdict

DROP = "" if os.environ.get("CONTROL") else "ALTER TABLE trips DROP fare;"
with server() as c:
    a = c.connect()
    must(a, "CREATE TABLE trips (id int PRIMARY KEY, fare int); INSERT INTO trips VALUES (1, 250); CREATE TABLE archive (trip jsonb)")
    a.run(f"DO $$ DECLARE t trips; BEGIN SELECT * INTO t FROM trips; {DROP} ROLLBACK; INSERT INTO archive VALUES (to_jsonb(t)); END $$")
    wrong = must(a, "SELECT trip FROM archive WHERE trip ->> 'fare' IS DISTINCT FROM '250'")
verdict(wrong and f"the archive has {wrong[0][0]}")
