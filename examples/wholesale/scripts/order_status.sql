-- A district's newest order must have all its lines.
\set warehouse random(1, :warehouses)
\set district random(1, 10)
SELECT last_order AS newest FROM districts WHERE warehouse_id = :warehouse AND district_id = :district \gset
SELECT coalesce(sum(line_count), 0) AS expected FROM orders
 WHERE warehouse_id = :warehouse AND district_id = :district AND order_id = :newest \gset
SELECT count(*) AS found FROM order_lines
 WHERE warehouse_id = :warehouse AND district_id = :district AND order_id = :newest \gset
