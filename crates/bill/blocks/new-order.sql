-- go-tpc's statements for an order of ten lines.
BEGIN;
SELECT discount, customer.name, tax FROM customer JOIN warehouse USING (w) WHERE w = $1 % 16 AND d = $1 / 16 % 10 AND c = $1 / 200;
SELECT next_order, tax FROM district WHERE w = $1 % 16 AND d = $1 / 16 % 10 FOR UPDATE;
UPDATE district SET next_order = $2 WHERE w = $1 % 16 AND d = $1 / 16 % 10;
INSERT INTO orders VALUES ($1 % 16, $1 / 16 % 10, $2, $1 / 200);
INSERT INTO new_order VALUES ($1 % 16, $1 / 16 % 10, $2);
SELECT price, name, item FROM item WHERE item IN ($3 + 0, $3 + 1, $3 + 2, $3 + 3, $3 + 4, $3 + 5, $3 + 6, $3 + 7, $3 + 8, $3 + 9);
SELECT item, quantity FROM stock WHERE (w, item) IN (
    ($1 % 16, $3 + 0),
    ($1 % 16, $3 + 1),
    ($1 % 16, $3 + 2),
    ($1 % 16, $3 + 3),
    ($1 % 16, $3 + 4),
    ($1 % 16, $3 + 5),
    ($1 % 16, $3 + 6),
    ($1 % 16, $3 + 7),
    ($1 % 16, $3 + 8),
    ($1 % 16, $3 + 9)) FOR UPDATE;
UPDATE stock SET quantity = 45, ytd = ytd + 5 WHERE w = $1 % 16 AND item = $3 + 0;
UPDATE stock SET quantity = 45, ytd = ytd + 5 WHERE w = $1 % 16 AND item = $3 + 1;
UPDATE stock SET quantity = 45, ytd = ytd + 5 WHERE w = $1 % 16 AND item = $3 + 2;
UPDATE stock SET quantity = 45, ytd = ytd + 5 WHERE w = $1 % 16 AND item = $3 + 3;
UPDATE stock SET quantity = 45, ytd = ytd + 5 WHERE w = $1 % 16 AND item = $3 + 4;
UPDATE stock SET quantity = 45, ytd = ytd + 5 WHERE w = $1 % 16 AND item = $3 + 5;
UPDATE stock SET quantity = 45, ytd = ytd + 5 WHERE w = $1 % 16 AND item = $3 + 6;
UPDATE stock SET quantity = 45, ytd = ytd + 5 WHERE w = $1 % 16 AND item = $3 + 7;
UPDATE stock SET quantity = 45, ytd = ytd + 5 WHERE w = $1 % 16 AND item = $3 + 8;
UPDATE stock SET quantity = 45, ytd = ytd + 5 WHERE w = $1 % 16 AND item = $3 + 9;
INSERT INTO order_line VALUES
    ($1 % 16, $1 / 16 % 10, $2, 0, $3 + 0),
    ($1 % 16, $1 / 16 % 10, $2, 1, $3 + 1),
    ($1 % 16, $1 / 16 % 10, $2, 2, $3 + 2),
    ($1 % 16, $1 / 16 % 10, $2, 3, $3 + 3),
    ($1 % 16, $1 / 16 % 10, $2, 4, $3 + 4),
    ($1 % 16, $1 / 16 % 10, $2, 5, $3 + 5),
    ($1 % 16, $1 / 16 % 10, $2, 6, $3 + 6),
    ($1 % 16, $1 / 16 % 10, $2, 7, $3 + 7),
    ($1 % 16, $1 / 16 % 10, $2, 8, $3 + 8),
    ($1 % 16, $1 / 16 % 10, $2, 9, $3 + 9);
COMMIT;
