"""Rare schemas that a backup names as not restorable (exit 1; the rest restores), or that come back changed."""
from harness import *
from _backup import *

verdict(round_trips({
    "a generated column calls a function of its own table's row type": (
        ["CREATE TABLE t (a int)", "CREATE FUNCTION g(x t) RETURNS int IMMUTABLE RETURN 1",
         "ALTER TABLE t ADD b int GENERATED ALWAYS AS (g(NULL)) STORED"], ["TABLE t"]),
    "an extension loses its owner": (
        ["CREATE ROLE a", "GRANT CREATE ON DATABASE shardline TO a", "GRANT CREATE ON SCHEMA public TO a", "SET ROLE a",
         "CREATE EXTENSION citext"], ["SELECT extowner::regrole FROM pg_extension WHERE extname = 'citext'"]),
}))
