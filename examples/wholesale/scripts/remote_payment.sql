\set request random(1, 9000000000000000000)
\set warehouse random(1, :warehouses)
\set district random(1, 10)
\set buyer random(1, :buyers)
\set other 1 + (:warehouse + random(0, :warehouses - 2)) % :warehouses
\set cents random(100, 500000)
SELECT payment(:warehouse, :request, :district, :other, :buyer, :cents);
