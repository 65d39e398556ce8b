-- The `update` of `opposite-order` for three bins, but always upwards, so with no deadlock.
BEGIN;
UPDATE bins SET items = items - 2, touches = touches + 1 WHERE bin_id = $1 + 0 RETURNING items;
UPDATE bins SET items = items + 1, touches = touches + 1 WHERE bin_id = $1 + 1 RETURNING items;
UPDATE bins SET items = items + 1, touches = touches + 1 WHERE bin_id = $1 + 2 RETURNING items;
INSERT INTO shuffles VALUES ($2, 'update', 3);
COMMIT;
