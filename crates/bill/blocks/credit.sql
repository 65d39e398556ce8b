BEGIN;
UPDATE accounts SET balance = balance + 5 WHERE id = 0;
INSERT INTO entries VALUES ($2, 5, 0, now());
COMMIT;
