\set request random(1, 9000000000000000000)
\set member random(1, :members)
\set amount random(100, 2000)
SELECT credit_pool(:member, :request, :amount);
