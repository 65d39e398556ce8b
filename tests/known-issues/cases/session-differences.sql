-- Differences from PostgreSQL in how a session's state is kept.

-- case a-lone-statement-reuses-the-name-of-a-held-cursor
CREATE TABLE t (id int PRIMARY KEY)
CREATE FUNCTION opened(c refcursor) RETURNS int LANGUAGE plpgsql AS 'BEGIN OPEN c FOR SELECT 2; RETURN 1; END'
DECLARE c CURSOR WITH HOLD FOR SELECT 1
INSERT INTO t VALUES (1); SELECT opened('c')

-- case a-drop-cannot-cascade-to-a-table-with-deferred-events
CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (p int REFERENCES p INITIALLY DEFERRED)
BEGIN
INSERT INTO c VALUES (1)
DROP TABLE p CASCADE

-- case a-table-is-changed-under-a-loop
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)
DO 'DECLARE r record; BEGIN FOR r IN SELECT id FROM t LOOP TRUNCATE t; END LOOP; END'

-- case a-read-only-transaction-cannot-write-a-temporary-table
CREATE TEMP TABLE t (id int)
BEGIN READ ONLY
INSERT INTO t VALUES (1)

-- case a-vacuum-is-accepted-beside-other-statements
VACUUM; SELECT 1

-- case a-rename-is-refused-after-an-addition-under-a-deferred-trigger
CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 0, 0)
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM NEW.a; RETURN NULL; END'
CREATE CONSTRAINT TRIGGER note AFTER UPDATE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()
BEGIN; UPDATE t SET b = b + 1 WHERE id = 1; ALTER TABLE t RENAME a TO z; ALTER TABLE t RENAME b TO a; COMMIT

-- case a-timeout-cannot-be-rolled-back-to-a-savepoint
BEGIN; SAVEPOINT s; SET LOCAL statement_timeout = 500
SELECT pg_sleep(60)
ROLLBACK TO s

-- case a-timeout-cannot-be-caught
SET statement_timeout = 500
DO 'BEGIN PERFORM pg_sleep(60); EXCEPTION WHEN query_canceled THEN NULL; END'

-- case a-table-is-busy-under-a-cursor-that-needs-no-row-of-it
CREATE TABLE t (id int PRIMARY KEY)
BEGIN
DECLARE c CURSOR FOR SELECT id FROM t WHERE false
TRUNCATE t

-- case a-table-is-busy-under-a-cursors-unused-join
CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY); CREATE VIEW v AS SELECT t.id, u.id AS other FROM t LEFT JOIN u USING (id)
BEGIN
DECLARE c CURSOR FOR SELECT id FROM v
TRUNCATE u
