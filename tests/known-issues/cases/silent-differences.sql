-- Differences from PostgreSQL that the manual lists, and in which another value is given, stored or judged.

-- case a-prepared-literal-keeps-its-zone-after-a-change-of-schema
CREATE TABLE t (at timestamptz)
PREPARE p AS INSERT INTO t VALUES (timestamptz '2030-01-01')
SET timezone = 'Asia/Tokyo'
ALTER TABLE t ADD COLUMN n int
EXECUTE p
SELECT extract(epoch FROM at) FROM t

-- case a-rollback-undoes-setval
CREATE SEQUENCE s START 100
SELECT nextval('s')
BEGIN; SELECT setval('s', 5); ROLLBACK
SELECT nextval('s')

-- case a-stable-deferred-trigger-sees-the-last-statements-rows
CREATE TABLE t (k int)
CREATE FUNCTION few() RETURNS trigger LANGUAGE plpgsql STABLE AS $$ BEGIN IF (SELECT count(*) FROM t) > 0 THEN RAISE 'seen'; END IF; RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER few AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION few()
INSERT INTO t VALUES (1)
