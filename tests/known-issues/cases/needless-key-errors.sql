-- Writes that PostgreSQL makes, and that fail here.

-- case a-deferred-match-full-is-checked-at-once
CREATE TABLE p (a int, b int, PRIMARY KEY (a, b))
CREATE TABLE c (a int, b int, FOREIGN KEY (a, b) REFERENCES p MATCH FULL DEFERRABLE INITIALLY DEFERRED)
INSERT INTO p VALUES (1, 2)
BEGIN
INSERT INTO c VALUES (1, NULL)
UPDATE c SET b = 2
COMMIT

-- case a-row-refers-to-the-key-that-it-gives-up
CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t ON UPDATE CASCADE)
INSERT INTO t VALUES (1, NULL)
UPDATE t SET id = 2, parent = 1

-- case an-upsert-only-implies-an-indexs-predicate
CREATE TABLE t (k int, n int)
CREATE UNIQUE INDEX ON t (k) WHERE n > 0
INSERT INTO t VALUES (1, 9) ON CONFLICT (k) WHERE n > 5 DO NOTHING
