-- How often a volatile function is called. See journal/bugs/sql-numbers-drawn-early-or-not-skipped.md.

-- case a-cursor-over-a-union-draws-early
CREATE SEQUENCE s
BEGIN
DECLARE c CURSOR FOR SELECT nextval('s') UNION ALL SELECT nextval('s')
FETCH c
SELECT nextval('s')

-- case a-draw-beside-a-tables-limited-series-leaves-no-gap
CREATE SEQUENCE s; CREATE TABLE t (a int); INSERT INTO t VALUES (1), (2)
SELECT nextval('s'), generate_series(1, 2) FROM t LIMIT 4

-- case numbers-drawn-before-a-function-sets-the-timeout-are-skipped
CREATE SEQUENCE s; CREATE FUNCTION hurry() RETURNS int LANGUAGE plpgsql AS 'BEGIN SET LOCAL statement_timeout = 60000; RETURN 0; END'
SELECT nextval('s'); SELECT hurry(); SELECT currval('s')

-- case twin-window-calls-are-both-made-though-one-is-sorted-by
CREATE SEQUENCE s
SELECT sum(nextval('s')) OVER (), sum(nextval('s')) OVER () FROM generate_series(1, 2) ORDER BY 1

-- case a-volatile-subquerys-twin-is-not-grouped-under-rollup
CREATE FUNCTION f(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'
SELECT (SELECT f(n)), (SELECT f(n)) FROM generate_series(1, 2) n GROUP BY ROLLUP (1)
