-- Prices follow demand. Every tap reads this table.
\set city random(1, 14)
\set amount random(150, 600)
UPDATE fares SET amount = :amount WHERE city = :city AND zone = 1;
