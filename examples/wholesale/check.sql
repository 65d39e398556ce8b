SELECT 'a warehouse differs from its districts', w.warehouse_id
  FROM warehouses w
  JOIN (SELECT warehouse_id, sum(takings) AS takings FROM districts GROUP BY warehouse_id) d
    ON d.warehouse_id = w.warehouse_id
 WHERE w.takings <> d.takings
 LIMIT 5;

SELECT 'a district has a gap in its orders', d.warehouse_id, d.district_id
  FROM districts d
  LEFT JOIN (SELECT warehouse_id, district_id, count(*) AS placed, max(order_id) AS newest
               FROM orders GROUP BY warehouse_id, district_id) o
    ON o.warehouse_id = d.warehouse_id AND o.district_id = d.district_id
 WHERE d.last_order <> coalesce(o.placed, 0) OR d.last_order <> coalesce(o.newest, 0)
 LIMIT 5;

SELECT 'the orders differ from their lines'
 WHERE (SELECT coalesce(sum(line_count), 0) FROM orders) <> (SELECT count(*) FROM order_lines);

SELECT 'the stock sold differs from the orders'
 WHERE (SELECT sum(sold) FROM stock) <> (SELECT coalesce(sum(quantity), 0) FROM order_lines);

SELECT 'money appeared or vanished'
 WHERE (SELECT sum(takings) FROM warehouses) <> (SELECT coalesce(sum(amount), 0) FROM history)
    OR (SELECT sum(takings) FROM warehouses) + (SELECT sum(balance) FROM buyers) <> 0;
