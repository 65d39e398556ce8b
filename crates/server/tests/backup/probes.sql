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
SELECT relname, obj_description(oid, 'pg_class') FROM pg_class ORDER BY 1
SELECT attname, col_description(attrelid, attnum) FROM pg_attribute WHERE attname IN ('colour', 'price', 'late') ORDER BY 1, 2
SELECT indexdef FROM pg_indexes ORDER BY 1
INSERT INTO parts VALUES (50, 50, NULL), (51, 2, 50), (52, 2, 50), (53, 4, 50) RETURNING id
/* fails */ INSERT INTO parts VALUES (54, 6, 50)
SELECT id FROM parts WHERE maker = 50 AND whole IS NULL
SELECT * FROM "Odd one".frozen, "Odd one".through, "Odd one".whole
SET ROLE tenant; INSERT INTO "Odd one".renamed DEFAULT VALUES RETURNING *
/* fails */ SET ROLE tenant; DELETE FROM "Odd one".renamed
/* fails */ INSERT INTO "Odd one".renamed (new) VALUES (0)
UPDATE priced SET price = price + 1 WHERE id = 2 RETURNING total
TABLE shardline_unused_indexes
/* fails */ INSERT INTO lenient VALUES (3, NULL)
/* fails */ INSERT INTO lenient VALUES (3, -3)
SELECT t::text, first_leg(t, 1)::text FROM typed t ORDER BY stage
SELECT enum_range(NULL::"Stage")::text, uuid_nil()::text
/* fails */ INSERT INTO typed (stage, n) VALUES ('shut', 0)
/* fails */ INSERT INTO typed (stage) VALUES ('shut')
/* fails */ INSERT INTO typed DEFAULT VALUES
UPDATE low SET id = id * 2 WHERE id = 1 RETURNING writes
/* fails */ INSERT INTO low VALUES (10)
SELECT pg_get_triggerdef(oid), tgenabled, obj_description(oid) FROM pg_trigger ORDER BY 1
SELECT *, (SELECT count(*) FROM split_early), (SELECT count(*) FROM pg_inherits) FROM split ORDER BY k
/* fails */ INSERT INTO split VALUES (1, '2021-01-01', 1)
/* fails */ INSERT INTO split VALUES (3, '2021-01-01', 9)
SELECT *, (SELECT relrowsecurity FROM pg_class WHERE relname = 'guarded') FROM outermost
SET ROLE lodger; TABLE own_flats; RESET ROLE
SELECT policyname, permissive, roles, cmd, (SELECT rolbypassrls FROM pg_roles WHERE rolname = 'inspector') FROM pg_policies ORDER BY 1
SELECT attname, attacl FROM pg_attribute WHERE attacl IS NOT NULL ORDER BY 1
SELECT rolconnlimit FROM pg_roles WHERE rolname = 'lodger'
SELECT relforcerowsecurity, reloptions FROM pg_class WHERE relname LIKE '%flats' ORDER BY relname
/* fails */ INSERT INTO guarded VALUES (-1)
/* fails */ TABLE unfilled
UPDATE typed SET stage = stage::varchar WHERE n = 5 RETURNING n
SELECT summary()
SELECT s::text FROM stays s WHERE guest = 'ANN'
/* fails */ INSERT INTO stays VALUES ('Bob', 1, '(,)')
SELECT * FROM awkward.spread, awkward.circle, awkward.bare, awkward.first WHERE email = 'a@B'
SELECT rolvaliduntil, reloptions FROM pg_roles, pg_class WHERE rolname = 'passing' AND relname = 'own'
