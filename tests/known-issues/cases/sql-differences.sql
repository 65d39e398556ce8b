-- Silent differences from PostgreSQL that are still open.

-- case a-rollback-undoes-setting-a-sequence-back
CREATE SEQUENCE s
SELECT setval('s', 100)
BEGIN
SELECT setval('s', 5)
ROLLBACK
SELECT nextval('s')

-- case a-sharing-cursor-returns-a-row-to-which-0-was-added
CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL); INSERT INTO t VALUES (1, 0), (2, 0)
BEGIN
DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id FOR SHARE
FETCH c
UPDATE t SET n = n + 0 WHERE id = 2
FETCH ALL c

-- case a-locking-loop-does-not-follow-the-time-zone
CREATE TABLE t (id int PRIMARY KEY, at timestamptz); INSERT INTO t SELECT n, '2020-06-01 20:00Z' FROM generate_series(1, 11) n
CREATE FUNCTION last_day() RETURNS date LANGUAGE plpgsql AS $$ DECLARE d date; BEGIN FOR d IN SELECT at::date FROM t FOR UPDATE LOOP SET LOCAL TimeZone = 'Asia/Tokyo'; END LOOP; RETURN d; END $$
SET TimeZone = 'UTC'
SELECT last_day()

-- case a-stable-deferred-trigger-sees-the-rows-of-a-lone-statement
CREATE TABLE t (a int)
CREATE FUNCTION s() RETURNS trigger LANGUAGE plpgsql STABLE AS $$ BEGIN IF EXISTS (SELECT FROM t) THEN RAISE 'seen'; END IF; RETURN NEW; END $$
CREATE CONSTRAINT TRIGGER s AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION s()
INSERT INTO t VALUES (1)

-- case a-function-replaced-after-an-addition-is-refused
CREATE TABLE purses (id int PRIMARY KEY, holder text, balance int); INSERT INTO purses VALUES (1, 'ann', 100); CREATE TABLE log (entry text)
CREATE FUNCTION s() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE CONSTRAINT TRIGGER s AFTER UPDATE ON purses INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION s()
BEGIN
UPDATE purses SET balance = balance + 1 WHERE id = 1
CREATE OR REPLACE FUNCTION s() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (OLD::text || NEW::text); RETURN NULL; END'
COMMIT
TABLE log

-- case rows-that-break-two-constraints-name-the-other
CREATE TABLE passes (id int PRIMARY KEY, days int4range, EXCLUDE USING gist (days WITH &&)); INSERT INTO passes VALUES (1, '[1,5)')
INSERT INTO passes VALUES (2, '[2,3)'), (1, '[7,9)')

-- case a-moved-rows-insert-trigger-sees-no-generated-value
CREATE TABLE log (seen int); CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NEW.twice); RETURN NEW; END'
CREATE TABLE t (k int, twice int GENERATED ALWAYS AS (k * 2) STORED) PARTITION BY LIST (k); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2)
CREATE TRIGGER note BEFORE INSERT ON t2 FOR EACH ROW EXECUTE FUNCTION note()
INSERT INTO t VALUES (1)
UPDATE t SET k = 2
TABLE log

-- case a-check-stops-using-floats-with-its-column
CREATE TABLE t (v float8 CHECK (v / 3 * 3 = v))
ALTER TABLE t ALTER v TYPE numeric
INSERT INTO t VALUES (1)
