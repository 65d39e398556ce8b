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

-- case equal-arms-of-an-or-are-both-called
CREATE SEQUENCE s; CREATE FUNCTION f() RETURNS bigint RETURN nextval('s')
SELECT n FROM generate_series(1, 2) n WHERE f() = 0 OR f() = 0
SELECT nextval('s')

-- case a-volatile-subquery-is-not-grouped-by-its-twin
CREATE FUNCTION f(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'
SELECT (SELECT f(n)), (SELECT f(n)) FROM generate_series(1, 2) n GROUP BY 1
