"""A block looks for a rider's trips `FOR UPDATE`, finds none, and pauses. It loses its locks to a writer, and its own insert gets 40001.
CONTROL=1 gives the rider an earlier trip."""
import os

from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 8], flags=["--cores", 2]) as cluster:
    holder, other = cluster.connect(0), cluster.connect(1)
    must(holder, "CREATE TABLE trips (id int PRIMARY KEY, rider int)", "CREATE INDEX ON trips (rider)")
    if os.environ.get("CONTROL"):
        must(holder, "INSERT INTO trips VALUES (0, 7)")
    must(holder, "BEGIN", "SELECT id FROM trips WHERE rider = 7 FOR UPDATE")
    must(other, "SET lock_timeout = '2s'")
    theirs, own = other.run("INSERT INTO trips VALUES (1, 7)"), holder.run("INSERT INTO trips VALUES (2, 7)")
verdict(own.code and f"the other's insert got {theirs}, and the block's own {own}")
