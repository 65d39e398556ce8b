"""No policy hides a row from a superuser, so its block should keep the row that a view has left out. CONTROL=1: the view is no barrier."""
import os

from harness import Cluster, must, verdict

with Cluster(1, start=["--partitions", 4]) as c:
    reader, writer = c.connect(), c.connect()
    barrier = "" if os.environ.get("CONTROL") else "WITH (security_barrier)"
    must(writer, f"""CREATE TABLE fares (id int PRIMARY KEY, price int); CREATE TABLE notes (n int); INSERT INTO fares VALUES (1, 0);
        ALTER TABLE fares ENABLE ROW LEVEL SECURITY; CREATE VIEW paid {barrier} AS SELECT * FROM fares WHERE price > 0; SET lock_timeout = '2s'""")
    must(reader, "BEGIN", "INSERT INTO notes VALUES (1)", "SELECT FROM paid WHERE id = 1")
    writer.run("DELETE FROM fares WHERE id = 1")
    got = reader.run("COMMIT")
verdict(got.code and f"the superuser's block got {got}")
