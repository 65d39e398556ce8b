-- Each line must have the same result on the original and on its restored copy.
SELECT * FROM colours ORDER BY 1
SELECT * FROM "Odd ""name"";" ORDER BY 1
SELECT * FROM parts ORDER BY 1
SELECT * FROM samples ORDER BY 1
SELECT * FROM vacant
SELECT * FROM shardline_tables ORDER BY 1
SELECT * FROM summary
SELECT * FROM made_by(4)
SELECT * FROM hues() ORDER BY 1
SELECT twice(), twice(NULL), half, rest FROM split(7)
CALL bump(1)
SELECT nextval('countdown'), nextval('untouched')
INSERT INTO "Odd ""name"";" DEFAULT VALUES RETURNING *
INSERT INTO parts (maker) VALUES (9) RETURNING id
DELETE FROM parts WHERE id = 1; SELECT id FROM parts ORDER BY 1
DELETE FROM colours WHERE name = 'red'; SELECT colour FROM "Odd ""name"";" ORDER BY id
/* fails */ SELECT nextval('spent')
/* fails */ INSERT INTO colours VALUES ('none', 400)
/* fails */ INSERT INTO "Odd ""name"";" (id) VALUES (1)
/* fails */ INSERT INTO "Odd ""name"";" (price) VALUES (2)
/* fails */ INSERT INTO parts VALUES (2, 77, NULL)
/* fails */ INSERT INTO parts (maker, whole) VALUES (1, 999)
/* fails */ INSERT INTO parts (maker, whole) VALUES (6, 1)
SELECT obj_description('parts'::regclass), col_description('parts'::regclass, 3)
