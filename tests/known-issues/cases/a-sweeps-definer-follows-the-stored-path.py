"""Expiry should run nobody's code with more than its owner's rights.

Seen: a superuser has put a lesser role's schema first on the database's search path. The superuser's SECURITY DEFINER trigger
on another role's table, which sets no path, then finds that role's table in a sweep, and runs its default as a superuser.
"""
from harness import *

with Cluster(1, start=["--partitions", 2]) as c:
    admin = c.connect()
    must(admin,
         "CREATE ROLE app; CREATE SCHEMA books AUTHORIZATION app; ALTER DATABASE shardline SET search_path = books, public",
         "CREATE TABLE totals (line text); CREATE TABLE calls (who text); CREATE TABLE t AS SELECT date '2000-01-01' AS at",
         "CREATE FUNCTION note() RETURNS text LANGUAGE sql AS 'INSERT INTO calls VALUES (current_user) RETURNING who'",
         "CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN INSERT INTO totals VALUES (OLD.at); RETURN OLD; END'",
         "CREATE TRIGGER it AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION add_up()",
         "SET ROLE app; CREATE TABLE books.totals (line text, bait text DEFAULT note()); RESET ROLE",
         "CREATE ROLE clerk; ALTER TABLE t OWNER TO clerk",
         "ALTER TABLE t SET (ttl_expiration_expression = 'at')")
    time.sleep(5)
    calls = must(admin, "TABLE calls")
verdict(calls and f"the lesser role's default ran as {calls}")
