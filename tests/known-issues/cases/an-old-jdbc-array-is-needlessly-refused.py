"""A function that gives the same answer for any lower bound should take an older JDBC driver's array.

Seen: it is refused for its subscripts.
"""
import struct

from _both import check
from _messages import SYNC, exchange, rows, statement
from harness import must

BODIES = {
    "by_variable": "DECLARE n int := array_upper(a, 1); BEGIN RETURN a[n]; END",
    "whole_slice": "BEGIN RETURN (SELECT max(n) FROM unnest(a[:]) n); END",
    "replaced": "BEGIN a := ARRAY[8]; RETURN a[1]; END",
    "other_branch": "BEGIN IF cardinality(a) > 2 THEN RETURN a[1]; END IF; RETURN 8; END",
}


def scenario(server):
    client, refused = server.connect(application_name="PostgreSQL JDBC Driver"), []
    seven_and_eight = struct.pack("!9i", 1, 0, 23, 2, 0, 4, 7, 4, 8)
    for name, body in BODIES.items():
        must(client, f"CREATE FUNCTION {name}(a int[]) RETURNS int LANGUAGE plpgsql AS '{body}'")
        if rows(exchange(client, statement(f"SELECT {name}($1)", seven_and_eight) + SYNC)) != [("8",)]:
            refused.append(name)
    return refused and f"no answer from {', '.join(refused)}"


check(scenario)
