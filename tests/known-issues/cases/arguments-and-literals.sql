-- Errors of unused arguments that PostgreSQL spares.

-- case an-unused-subquery-raises-its-error
CREATE TABLE t (a int); INSERT INTO t VALUES (1), (2); CREATE FUNCTION first_of(a int, b int) RETURNS int RETURN a
SELECT first_of(a, (SELECT a FROM t)) FROM t

-- case an-unused-argument-raises-its-error-in-from
CREATE TABLE t (a int); INSERT INTO t VALUES (0); CREATE FUNCTION first_of(a int, b int) RETURNS int RETURN a
SELECT x FROM t, first_of(a, 1 / a) x

-- case an-unused-argument-raises-its-error-over-a-variable
CREATE FUNCTION first_of(a int, b int) RETURNS int RETURN a
DO $$ DECLARE a int := 0; BEGIN a := first_of(a, 1 / a); END $$
