\set request random(1, 9000000000000000000)
\set rider random(:busy + 1, :accounts)
\set merchant random(1, :busy)
\set agency 1 + (:merchant + random(0, :busy - 2)) % :busy
SELECT pay(:request, :rider, :merchant, :agency);
