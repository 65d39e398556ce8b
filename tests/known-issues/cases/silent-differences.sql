-- Differences from PostgreSQL that the manual lists, and in which another value is given, stored or judged.

-- case a-rollback-undoes-setval
CREATE SEQUENCE s START 100
SELECT nextval('s')
BEGIN; SELECT setval('s', 5); ROLLBACK
SELECT nextval('s')
