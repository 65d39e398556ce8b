-- Silent differences from PostgreSQL that are still open.

-- case a-rollback-undoes-setting-a-sequence-back
CREATE SEQUENCE s
SELECT setval('s', 100)
BEGIN
SELECT setval('s', 5)
ROLLBACK
SELECT nextval('s')

-- case a-locking-cursor-returns-a-row-that-was-updated-to-the-same-values
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)
BEGIN
DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id FOR UPDATE
FETCH c
UPDATE t SET id = id
FETCH ALL c

-- case a-cursor-does-not-follow-set-role
BEGIN
CREATE ROLE onlooker
DECLARE c CURSOR FOR SELECT current_user = 'onlooker' FROM generate_series(1, 2)
FETCH c
SET LOCAL ROLE onlooker
FETCH c
ROLLBACK

-- case a-key-sharing-cursor-returns-a-deleted-row
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)
BEGIN
DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id FOR KEY SHARE
FETCH c
DELETE FROM t WHERE id = 2
FETCH ALL c

-- case a-cursor-that-locks-in-with-returns-a-deleted-row
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)
BEGIN
DECLARE c CURSOR FOR WITH w AS MATERIALIZED (SELECT id FROM t ORDER BY id FOR UPDATE) TABLE w
FETCH c
DELETE FROM t WHERE id = 2
FETCH ALL c

-- case an-array-of-a-domains-values-has-no-domain
CREATE DOMAIN fare AS int CHECK (VALUE > 0); CREATE TABLE t (a fare); INSERT INTO t VALUES (1)
DO $$ DECLARE r record; BEGIN SELECT array_agg(a) AS a INTO r FROM t; r.a := '{-1}'; END $$

-- case an-unused-argument-raises-its-error-in-a-check
CREATE FUNCTION first_of(a int, b int) RETURNS int RETURN a; CREATE TABLE t (a int CHECK (first_of(a, 1 / a) >= 0))
INSERT INTO t VALUES (0)

-- case a-stable-deferred-trigger-sees-the-rows-of-a-lone-statement
CREATE TABLE t (a int)
CREATE FUNCTION s() RETURNS trigger LANGUAGE plpgsql STABLE AS $$ BEGIN IF EXISTS (SELECT FROM t) THEN RAISE 'seen'; END IF; RETURN NEW; END $$
CREATE CONSTRAINT TRIGGER s AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION s()
INSERT INTO t VALUES (1)
