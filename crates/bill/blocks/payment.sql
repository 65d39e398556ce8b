-- go-tpc's statements for a payment by a customer's number.
BEGIN;
UPDATE district SET ytd = ytd + 5 WHERE w = $1 % 16 AND d = $1 / 16 % 10;
SELECT name FROM district WHERE w = $1 % 16 AND d = $1 / 16 % 10;
UPDATE warehouse SET ytd = ytd + 5 WHERE w = $1 % 16;
SELECT name FROM warehouse WHERE w = $1 % 16;
SELECT name, balance FROM customer WHERE w = $1 % 16 AND d = $1 / 16 % 10 AND c = $1 / 200 FOR UPDATE;
UPDATE customer SET balance = balance - 5 WHERE w = $1 % 16 AND d = $1 / 16 % 10 AND c = $1 / 200;
INSERT INTO history VALUES ($1 % 16, $1 % 16, $1 / 200, 5);
COMMIT;
