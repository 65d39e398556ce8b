"""A block holds a reference table's row `FOR KEY SHARE`. Another takes it `FOR UPDATE NOWAIT`, deletes it and commits.
CONTROL=1 leaves the table distributed."""
import os

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 8], flags=["--cores", 2]) as cluster:
    holder, other = cluster.connect(0), cluster.connect(1)
    must(holder, "CREATE TABLE fares (id int PRIMARY KEY, cents int)", "INSERT INTO fares VALUES (1, 250)")
    if not os.environ.get("CONTROL"):
        must(holder, "SELECT create_reference_table('fares')")
    assert must(holder, "BEGIN", "SELECT id FROM fares WHERE id = 1 FOR KEY SHARE") == [("1",)]
    must(other, "SET lock_timeout = '2s'")
    results = [other.run("SELECT id FROM fares WHERE id = 1 FOR UPDATE NOWAIT"), other.run("DELETE FROM fares WHERE id = 1")]
verdict(not all(it.code for it in results) and f"while the row was locked, the other session got {results}")
