-- Silent differences from PostgreSQL that are still open.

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
