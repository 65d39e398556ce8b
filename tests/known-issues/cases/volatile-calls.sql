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

-- case a-sort-key-within-a-target-is-called-again
CREATE TABLE t (a int)
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (1) RETURNING a'
SELECT f(), f() + 1 FROM generate_series(1, 2) ORDER BY 1
SELECT count(*) FROM t

-- case an-outer-limit-does-not-cut-a-series-beside-a-draw
CREATE SEQUENCE s
SELECT * FROM (SELECT nextval('s'), generate_series(1, 1000000000)) q LIMIT 2
