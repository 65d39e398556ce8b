-- Errors of unused arguments that PostgreSQL spares, and prepared literals that it keeps in their time zone.

-- case an-unused-subquery-raises-its-error
CREATE TABLE t (a int); INSERT INTO t VALUES (1), (2); CREATE FUNCTION first_of(a int, b int) RETURNS int RETURN a
SELECT first_of(a, (SELECT a FROM t)) FROM t

-- case an-unused-argument-raises-its-error-in-from
CREATE TABLE t (a int); INSERT INTO t VALUES (0); CREATE FUNCTION first_of(a int, b int) RETURNS int RETURN a
SELECT x FROM t, first_of(a, 1 / a) x

-- case an-unused-argument-raises-its-error-over-a-variable
CREATE FUNCTION first_of(a int, b int) RETURNS int RETURN a
DO $$ DECLARE a int := 0; BEGIN a := first_of(a, 1 / a); END $$

-- case a-prepared-rows-text-follows-the-time-zone
CREATE TYPE stamp AS (at timestamptz)
PREPARE p AS SELECT extract(epoch FROM ('(2030-01-01)'::stamp).at)
SET TIME ZONE 'Asia/Tokyo'
EXECUTE p

-- case a-prepared-unions-string-follows-the-time-zone
PREPARE p AS SELECT extract(epoch FROM at) FROM (SELECT NULL::timestamptz UNION SELECT '2030-01-01') t (at)
SET TIME ZONE 'Asia/Tokyo'
EXECUTE p

-- case a-prepared-string-with-escapes-follows-the-time-zone
PREPARE p AS SELECT extract(epoch FROM timestamptz E'2030-01-01\t')
SET TIME ZONE 'Asia/Tokyo'
EXECUTE p
