\set amount random(100, 2000)
SELECT pay_returning(:amount);
