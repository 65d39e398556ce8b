-- case a-prepared-literal-that-becomes-a-time-follows-the-zone
CREATE TABLE t (at text); INSERT INTO t VALUES ('2030-01-01 00:00'); SET TIME ZONE 0
PREPARE p AS SELECT count(*) FROM t WHERE at = '2030-01-01 00:00'
ALTER TABLE t ALTER at TYPE timestamptz USING at::timestamptz
EXECUTE p
SET TIME ZONE 9
EXECUTE p
