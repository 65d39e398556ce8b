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

-- case return-next-rounds-a-field-of-a-subquerys-row
CREATE TYPE share AS (id int, amount numeric(6, 2))
CREATE FUNCTION f() RETURNS SETOF share LANGUAGE plpgsql AS 'BEGIN RETURN NEXT (SELECT ROW(1, 2.555)); END'
SELECT * FROM f()

-- case a-recursive-query-rounds-an-array-beside-one-of-a-domain
CREATE DOMAIN amount AS numeric(6, 2); CREATE TABLE t (m amount, n numeric(6, 2)); INSERT INTO t VALUES (1, 1)
WITH RECURSIVE r (i, ms, ns) AS (SELECT 1, ARRAY[m], ARRAY[n] FROM t UNION ALL SELECT 2, ms, ns || 0.333 FROM r WHERE i = 1) SELECT ns FROM r ORDER BY i

-- case a-replaced-views-array-gains-a-precision
CREATE TABLE t (n numeric, m numeric(6, 2)); CREATE VIEW v AS SELECT ARRAY[n] AS a FROM t
CREATE OR REPLACE VIEW v AS SELECT ARRAY[m] AS a FROM t

-- case a-variable-starts-as-a-null-that-its-domain-forbids
CREATE DOMAIN fare AS int NOT NULL
DO 'DECLARE a fare; BEGIN a := 1; END'

-- case call-casts-an-inout-variable
CREATE PROCEDURE p(INOUT n bigint) LANGUAGE plpgsql AS 'BEGIN n := n + 1; END'
DO 'DECLARE v int := 1; BEGIN CALL p(v); END'

-- case a-polymorphic-arguments-field-is-assigned
CREATE TYPE pair AS (a int, b int)
CREATE FUNCTION f(p anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN p.a := 5; RETURN p; END'
SELECT f(ROW(1, 2)::pair)
