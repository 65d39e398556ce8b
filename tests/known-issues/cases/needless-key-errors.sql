-- Writes that PostgreSQL makes, and that fail here.

-- case an-upsert-implies-an-indexs-predicate-through-an-operator
CREATE TABLE t (k int, n int)
CREATE UNIQUE INDEX ON t (k) WHERE n IS NOT NULL
INSERT INTO t VALUES (1, 9) ON CONFLICT (k) WHERE n + 1 > 0 DO NOTHING
