\set amount random(100, 2000)
INSERT INTO entries (amount) VALUES (:amount);
