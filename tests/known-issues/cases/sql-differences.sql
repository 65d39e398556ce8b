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

-- case a-cursor-that-locks-in-a-union-returns-a-deleted-row
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)
BEGIN
DECLARE c CURSOR FOR WITH w AS (SELECT id FROM t ORDER BY id FOR UPDATE) TABLE w UNION SELECT 3
DELETE FROM t WHERE id = 2
FETCH ALL c

-- case a-subquerys-window-numbers-a-deleted-row
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3), (4)
BEGIN
DECLARE c CURSOR FOR SELECT * FROM (SELECT id, row_number() OVER () FROM (SELECT id FROM t ORDER BY id FOR UPDATE) locked) numbered
FETCH c
DELETE FROM t WHERE id = 4
FETCH ALL c

-- case a-cursors-json-does-not-follow-the-time-zone
BEGIN
DECLARE c CURSOR FOR SELECT to_json(to_timestamp(n)) FROM generate_series(1, 2) n
FETCH c
SET LOCAL TimeZone = 'Asia/Tokyo'
FETCH c
ROLLBACK

-- case a-functions-cursor-filters-by-the-functions-zone
CREATE FUNCTION opened() RETURNS refcursor SET TimeZone = 'Asia/Tokyo' LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT n FROM generate_series(72000, 72001) n WHERE to_timestamp(n)::date = '1970-01-01'; RETURN c; END $$
BEGIN
SET LOCAL TimeZone = 'UTC'
SELECT opened()
FETCH ALL c
ROLLBACK

-- case a-definers-cursor-shows-its-owners-information-schema
BEGIN
CREATE ROLE onlooker; CREATE TABLE secrets (id int)
CREATE FUNCTION opened() RETURNS refcursor SECURITY DEFINER LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT count(*) FROM information_schema.tables WHERE table_name = 'secrets'; RETURN c; END $$
DO $$ BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %I TO onlooker', current_schema()); END $$
SET LOCAL ROLE onlooker
SELECT opened()
FETCH c
ROLLBACK

-- case dynamic-sql-under-a-definers-cursor-keeps-its-role
BEGIN
CREATE ROLE onlooker
CREATE FUNCTION asked() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r text; BEGIN EXECUTE 'SELECT current_user' INTO r; RETURN r; END $$
CREATE FUNCTION opened() RETURNS refcursor SECURITY DEFINER LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT asked(); RETURN c; END $$
DO $$ BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %I TO onlooker', current_schema()); END $$
SET LOCAL ROLE onlooker
SELECT opened()
FETCH c
ROLLBACK

-- case an-array-of-a-domains-values-has-no-domain
CREATE DOMAIN fare AS int CHECK (VALUE > 0); CREATE TABLE t (a fare); INSERT INTO t VALUES (1)
CREATE TABLE copied AS SELECT array_agg(a) AS a FROM t
INSERT INTO copied VALUES ('{-1}')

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
