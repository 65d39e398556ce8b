-- How often a volatile function is called. See journal/bugs/sql-numbers-drawn-early-or-not-skipped.md.

-- case a-draw-beside-nested-sets-leaves-no-gap
CREATE SEQUENCE s
SELECT nextval('s'), generate_series(1, generate_series(1, 2))

-- case a-cursor-over-a-union-draws-early
CREATE SEQUENCE s
BEGIN
DECLARE c CURSOR FOR SELECT nextval('s') UNION ALL SELECT nextval('s')
FETCH c
SELECT nextval('s')

-- case a-draw-beside-a-limited-series-leaves-no-gap
CREATE SEQUENCE s
SELECT nextval('s'), generate_series(1, 2) FROM generate_series(1, 2) LIMIT 4

-- case a-random-subquery-runs-for-each-lateral-row
SELECT count(DISTINCT r) FROM generate_series(1, 4) n, LATERAL (SELECT (SELECT random()) r, generate_series(1, n)) l

-- case two-equal-sets-are-one-call
CREATE TABLE t (a int)
CREATE FUNCTION f() RETURNS SETOF int LANGUAGE sql AS 'INSERT INTO t VALUES (1) RETURNING a'
SELECT f(), f()
SELECT count(*) FROM t
