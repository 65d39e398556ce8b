SELECT 'the counter differs from the number of invoices', issued
  FROM counters WHERE issued <> (SELECT count(*) FROM invoices);

SELECT 'a number was used twice', number
  FROM invoices WHERE number IS NOT NULL GROUP BY number HAVING count(*) > 1 LIMIT 5;

SELECT 'a number was never issued', number
  FROM invoices WHERE number < 1 OR number > (SELECT max(issued) FROM counters) LIMIT 5;

SELECT 'the customers differ from the invoices', drift
  FROM (SELECT (SELECT sum(owed) FROM customers)
             - (SELECT coalesce(sum(amount), 0) FROM invoices) AS drift) books
 WHERE drift <> 0;
