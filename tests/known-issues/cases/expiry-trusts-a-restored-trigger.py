"""A backup does not say who made a trigger. So after a restore, expiry runs the WHEN of a role that has lost TRIGGER."""
from harness import *
from _backup import *

verdict(round_trip(
    ["CREATE ROLE app", "CREATE TABLE calls (n int)", "CREATE TABLE t AS SELECT now() AS at", "GRANT TRIGGER ON t TO app",
     "CREATE FUNCTION note() RETURNS bool LANGUAGE sql AS 'INSERT INTO calls VALUES (1) RETURNING false'",
     "CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'", "SET ROLE app",
     "CREATE TRIGGER it AFTER DELETE ON t FOR EACH ROW WHEN (note()) EXECUTE FUNCTION take()", "RESET ROLE", "REVOKE TRIGGER ON t FROM app"],
    ["ALTER TABLE t SET (ttl_expiration_expression = 'at')", "SELECT pg_sleep(8)", "SELECT count(*) FROM calls"]))
