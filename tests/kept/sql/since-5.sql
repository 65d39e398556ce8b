-- What releases can store from cluster version 5 on.

-- A dropped table leaves its last rights in the catalog.
CREATE ROLE clerk;
CREATE TABLE shredded (id int PRIMARY KEY);
GRANT SELECT ON shredded TO clerk;
DROP TABLE shredded;
?SELECT count(*) FROM pg_class WHERE relname = 'shredded' -- 0

-- Foreign keys record their order, and the older one acts first.
CREATE TABLE lines (id int PRIMARY KEY);
CREATE TABLE halts (id int PRIMARY KEY, line int REFERENCES lines ON DELETE CASCADE);
INSERT INTO lines VALUES (1), (2);
INSERT INTO halts VALUES (10, 1), (20, 2);
ALTER TABLE halts ADD FOREIGN KEY (line) REFERENCES lines;
?DELETE FROM lines WHERE id = 1; SELECT id FROM halts -- 20
?INSERT INTO halts VALUES (30, 3) -- 23503

-- The catalog notes which tables were first published at this version.
CREATE DATABASE depot;
\connect depot
CREATE TABLE notices (id int PRIMARY KEY, until timestamptz) WITH (ttl_expiration_expression = 'until');
CREATE PUBLICATION of_notices FOR TABLE notices;
INSERT INTO notices VALUES (1, '2999-01-01 00:00+00');
