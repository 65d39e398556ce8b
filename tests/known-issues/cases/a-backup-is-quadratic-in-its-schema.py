"""A backup of four times as many tables takes about sixteen times as much CPU."""
import resource
from harness import *
from _nodes import tool

seconds = []
with Cluster(1, start=["--partitions", 4]) as cluster:
    connection = cluster.connect()
    for numbers in (range(25), range(25, 100)):
        must(connection, *(f"CREATE TABLE t{n} (id serial PRIMARY KEY, v int UNIQUE CHECK (v > 0))" for n in numbers))
        before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
        assert tool("backup", f"127.0.0.1:{cluster.port}", "--to", cluster.scratch / str(numbers.stop)).returncode == 0
        seconds.append(resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before)
verdict(seconds[1] > 7 * seconds[0] and f"25 tables took {seconds[0]:.2f} s, and 100 took {seconds[1]:.2f} s")
