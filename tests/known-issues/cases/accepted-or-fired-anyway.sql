-- What PostgreSQL refuses or skips, and is done here.

-- case return-query-casts-its-columns
CREATE FUNCTION f() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT count(*); END'
SELECT * FROM f()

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
