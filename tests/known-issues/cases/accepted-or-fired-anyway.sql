-- What PostgreSQL refuses or skips, and is done here.

-- case return-query-casts-its-columns
CREATE FUNCTION f() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT count(*); END'
SELECT * FROM f()

-- case each-part-of-a-with-fires-its-column-triggers
CREATE TABLE log (entry text); CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (TG_NAME); RETURN NULL; END'
CREATE TABLE t (id int, a int, b int)
CREATE TRIGGER a AFTER UPDATE OF a ON t EXECUTE FUNCTION note(); CREATE TRIGGER b AFTER UPDATE OF b ON t EXECUTE FUNCTION note()
WITH other AS (UPDATE t SET a = 1 WHERE id = 1) UPDATE t SET b = 1 WHERE id = 2
TABLE log
