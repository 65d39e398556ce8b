-- Silent differences from PostgreSQL that are still open.

-- case lazy-and-greedy-quantifiers-in-one-pattern
SELECT regexp_match('abc01234xyz', '(.*?)(\d+)(.*)')

-- case a-writing-subquery-that-gives-the-key-runs-first
CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE sent (id int)
CREATE FUNCTION send(i int) RETURNS bool LANGUAGE sql AS 'INSERT INTO sent VALUES (i) RETURNING true'
SELECT * FROM p WHERE id > 5 AND id IN (SELECT 1 WHERE send(9))
SELECT * FROM sent

-- case a-stable-after-trigger-sees-its-statements-rows
CREATE TABLE t (a int)
CREATE FUNCTION s() RETURNS trigger LANGUAGE plpgsql STABLE AS $$ BEGIN IF EXISTS (SELECT FROM t) THEN RAISE 'seen'; END IF; RETURN NEW; END $$
CREATE TRIGGER s AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION s()
INSERT INTO t VALUES (1)

-- case currval-after-a-cursor-that-a-function-opens
CREATE SEQUENCE s
DO $$ DECLARE c CURSOR FOR SELECT nextval('s') FROM generate_series(1, 5); n int; BEGIN OPEN c; FETCH c INTO n; ASSERT currval('s') = 1; END $$

-- case a-row-is-written-in-a-later-zone-after-ddl
CREATE TABLE t (a timestamptz); INSERT INTO t VALUES ('2030-01-01'); CREATE FUNCTION z() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL TIME ZONE ''Asia/Tokyo''; END'; SELECT * FROM t; DO 'BEGIN PERFORM z(); END'

-- case a-rollback-undoes-setting-a-sequence-back
CREATE SEQUENCE s
SELECT setval('s', 100)
BEGIN
SELECT setval('s', 5)
ROLLBACK
SELECT nextval('s')

-- case a-generated-column-is-recomputed-when-retyped
CREATE TABLE t (a int PRIMARY KEY, g int GENERATED ALWAYS AS (a * 1.5) STORED); INSERT INTO t VALUES (1)
ALTER TABLE t ALTER g TYPE numeric
SELECT g FROM t

-- case an-index-on-a-cast-to-interval-is-accepted
CREATE TABLE t (a text)
CREATE INDEX ON t ((a::interval))
