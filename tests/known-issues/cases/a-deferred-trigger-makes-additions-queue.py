"""Additions to one row should run side by side (promise 53).

Seen: if they fire a DEFERRABLE trigger, each waits for the block before it, though the trigger reads only the key.
"""
from harness import *

with Cluster(3) as c:
    def beside_an_open_addition(table, timing):
        first, second = c.connect(0), c.connect(1)
        must(first, f"CREATE TABLE {table} (id int PRIMARY KEY, balance int)", f"INSERT INTO {table} VALUES (1, 0)",
             f"CREATE CONSTRAINT TRIGGER checked AFTER UPDATE ON {table} {timing} FOR EACH ROW EXECUTE FUNCTION checked()")
        add = f"UPDATE {table} SET balance = balance + 5 WHERE id = 1"
        must(first, "BEGIN", add)
        must(second, "SET statement_timeout = '5s'", "BEGIN")
        result = second.run(add)
        must(second, "ROLLBACK")
        must(first, "ROLLBACK")
        return result

    must(c.connect(), "CREATE FUNCTION checked() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT NEW.id > 0; RETURN NULL; END'")
    if (plain := beside_an_open_addition("plain", "NOT DEFERRABLE")).code:
        raise RuntimeError(f"with a trigger that cannot be deferred: {plain}")
    deferred = beside_an_open_addition("deferred", "INITIALLY DEFERRED")
verdict(deferred.code and f"the second addition waited for the first: {deferred}")
