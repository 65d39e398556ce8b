\set request random(1, 9000000000000000000)
\set warehouse random(1, :warehouses)
\set district random(1, 10)
\set buyer random(1, :buyers)
\set lines random(5, 15)
\set first random_zipfian(1, :items / 2, 1.01)
\set stride random(1, :items / 30)
SELECT new_order(:warehouse, :request, :district, :buyer, :lines, :first, :stride, :warehouse);
