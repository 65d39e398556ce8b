"""A partition by a range of regclass, which only 0.2 or a restore can make, loses its rows to a default partition in a restore if its bound names nothing."""
from harness import *
from _backup import *

verdict(round_trip(
    ["SET shardline.restoring = on", *["CREATE TABLE gone ()", "DROP TABLE gone"] * 20, "CREATE TABLE gone ()", "CREATE TABLE t ()",
     "CREATE TABLE p (r regclass) PARTITION BY RANGE (r)", "CREATE TABLE p1 PARTITION OF p FOR VALUES FROM ('gone') TO (MAXVALUE)",
     "INSERT INTO p VALUES ('t')", "DROP TABLE gone"],
    ["TABLE p1"]))
