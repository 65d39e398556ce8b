-- Writes that PostgreSQL makes, and that fail here.

-- case an-upsert-implies-an-indexs-predicate-through-an-operator
CREATE TABLE t (k int, n int)
CREATE UNIQUE INDEX ON t (k) WHERE n IS NOT NULL
INSERT INTO t VALUES (1, 9) ON CONFLICT (k) WHERE n + 1 > 0 DO NOTHING

-- case a-parents-unique-index-does-not-adopt-a-deferrable-key
CREATE TABLE t (k int, n int) PARTITION BY LIST (k)
CREATE TABLE rest PARTITION OF t (UNIQUE (k) DEFERRABLE INITIALLY DEFERRED) DEFAULT
CREATE UNIQUE INDEX ON t (k)
INSERT INTO t VALUES (1, 1); INSERT INTO t VALUES (1, 2); DELETE FROM t WHERE n = 1
