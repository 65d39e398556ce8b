-- How often a function that writes is called. See journal/bugs/clients-differences-left.md.

-- case a-held-cursor-is-not-run-again-by-its-commit
CREATE TABLE paid (n int)
CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS 'INSERT INTO paid VALUES ($1) RETURNING n'
BEGIN
DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT pay(n) FROM generate_series(1, 3) n
FETCH c
COMMIT
SELECT count(*) FROM paid

-- case a-call-beside-a-set-does-not-run-after-its-last-row
CREATE TABLE paid (n int)
CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS 'INSERT INTO paid VALUES ($1) RETURNING n'
SELECT pay(1), generate_series(1, 2)
SELECT count(*) FROM paid

-- case an-aggregate-over-a-window-repeats-its-writes
CREATE TABLE paid (n int)
CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS 'INSERT INTO paid VALUES ($1) RETURNING n'
CREATE FUNCTION add(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + pay($2)'
CREATE AGGREGATE total(int) (sfunc = add, stype = int, initcond = '0')
SELECT total(n) OVER (ORDER BY n) FROM generate_series(1, 3) n
SELECT count(*) FROM paid

-- case a-subquery-within-a-correlated-one-runs-for-each-outer-row
CREATE TABLE paid (n int)
CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS 'INSERT INTO paid VALUES ($1) RETURNING n'
SELECT (SELECT n + (SELECT pay(9))) FROM generate_series(1, 3) n
SELECT count(*) FROM paid
