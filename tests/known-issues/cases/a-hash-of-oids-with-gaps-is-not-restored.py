"""A table that is partitioned by a hash of OIDs, with some remainders missing, refuses rows after a restore."""
from harness import *
from _backup import *

verdict(round_trip(
    ["CREATE TABLE gone ()", "DROP TABLE gone", *(f"CREATE TABLE t{n} ()" for n in range(30)), "CREATE TABLE p (r regclass) PARTITION BY HASH ((r::int8))",
     "CREATE TABLE p0 PARTITION OF p FOR VALUES WITH (MODULUS 2, REMAINDER 0)",
     "DO $$BEGIN FOR n IN 0..29 LOOP BEGIN INSERT INTO p VALUES (('t' || n)::regclass); EXCEPTION WHEN check_violation THEN END; END LOOP; END$$"],
    ["SELECT count(*) FROM p"]))
