-- Uses those objects from every partition, and leaves them as they were.
BEGIN;
INSERT INTO trips SELECT id, '2024-01-15', 5 FROM riders WHERE mood = 'glad' AND extra->>'n' LIKE '1%';
DELETE FROM riders WHERE lower(email) = '7@example.com' RETURNING city;
UPDATE riders SET email = 'new.' || email WHERE id % 3 = 0;
UPDATE cities SET name = upper(name) WHERE id = 1;
SELECT * FROM riders ORDER BY id;
SELECT * FROM takings ORDER BY name;
SELECT city, avg(credit), max(seen), count(DISTINCT tags) FROM riders GROUP BY city ORDER BY city;
SELECT id FROM riders WHERE credit::int = 3 ORDER BY id;
SELECT id FROM riders WHERE credit::text || '/' || city::text = '2.50/0';
SELECT id FROM riders WHERE extra->>'n' = '21' AND tags[2] = '21';
SELECT count(*) FROM riders WHERE date_trunc('day', seen AT TIME ZONE 'UTC') = '2024-01-02';
SELECT id FROM riders WHERE mood = 'glad' AND best = ROW('x', 9)::pair;
SELECT id FROM riders ORDER BY id FOR UPDATE;
SELECT id FROM riders WHERE city = 0 ORDER BY id FOR UPDATE NOWAIT;
SELECT id FROM riders ORDER BY id LIMIT 5 FOR SHARE SKIP LOCKED;
SELECT id FROM riders WHERE city = 1 ORDER BY id FOR NO KEY UPDATE;
SELECT id FROM riders ORDER BY id LIMIT 5 FOR KEY SHARE SKIP LOCKED;
SELECT * FROM tickets;
SELECT obj_description('riders'::regclass), has_table_privilege('takings', 'SELECT');
-- A search after a draw makes the addition's escrow lock exclusive.
UPDATE tolls SET taken = taken + 1 WHERE id = 1;
SELECT nextval('riders_id_seq') > 0;
SELECT max(id) FROM riders;
ROLLBACK;
