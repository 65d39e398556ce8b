"""After DROP COLUMN and CHECKPOINT, no file of a node should have that column's values. CONTROL=1 updates each row first."""
import os

from harness import Cluster, must, verdict

NAME = "name of an erased rider"
with Cluster(3, start=["--partitions", 4]) as cluster:
    client = cluster.connect()
    must(client, "CREATE TABLE riders (id int PRIMARY KEY, name text)", f"INSERT INTO riders VALUES (1, '{NAME}')", "ALTER TABLE riders DROP name")
    if os.environ.get("CONTROL"):
        must(client, "UPDATE riders SET id = id")
    must(client, "CHECKPOINT")
    found = [file for file in cluster.dir.glob("node-*/**/*") if file.is_file() and NAME.encode() in file.read_bytes()]
verdict(found and f"{len(found)} files still have the value")
