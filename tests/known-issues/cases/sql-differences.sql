-- Silent differences from PostgreSQL that are still open.

-- case a-rollback-undoes-setting-a-sequence-back
CREATE SEQUENCE s
SELECT setval('s', 100)
BEGIN
SELECT setval('s', 5)
ROLLBACK
SELECT nextval('s')

-- case a-locking-cursor-returns-a-row-that-its-transaction-has-changed
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)
BEGIN
DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id FOR UPDATE
FETCH c
DELETE FROM t WHERE id = 2
FETCH c
