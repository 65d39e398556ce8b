"""A regclass within a composite column, which only 0.2 or a restore can make, names another object after a restore."""
from harness import *
from _backup import *

verdict(round_trip(
    ["SET shardline.restoring = on", "CREATE TABLE gone ()", "DROP TABLE gone", "CREATE TABLE t ()", "CREATE TYPE c AS (r regclass)",
     "CREATE TABLE u (x c)", "INSERT INTO u VALUES (ROW('t'::regclass))"],
    ["SELECT (x).r::text FROM u"]))
