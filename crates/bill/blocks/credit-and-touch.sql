BEGIN;
UPDATE accounts SET balance = balance + 5, updated_at = now() WHERE id = 0;
INSERT INTO entries VALUES ($2, 5, 0, now());
COMMIT;
