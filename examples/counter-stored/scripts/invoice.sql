\set request random(1, 9000000000000000000)
\set customer random(1, :customers)
\set amount random(100, 2000)
SELECT numbered_invoice(:customer, :request, :amount) AS number \gset
