-- A volatile call that is needlessly refused.

-- case a-volatile-subquerys-twin-is-not-grouped-under-rollup
CREATE FUNCTION f(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'
SELECT (SELECT f(n)), (SELECT f(n)) FROM generate_series(1, 2) n GROUP BY ROLLUP (1)
