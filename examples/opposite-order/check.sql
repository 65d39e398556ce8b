SELECT 'a shelf gained or lost items', shelf
  FROM bins GROUP BY shelf HAVING sum(items) <> 5 * :opening LIMIT 5;

SELECT 'updates were lost or repeated', drift
  FROM (SELECT (SELECT sum(touches) FROM bins)
             - (SELECT coalesce(sum(bin_count), 0) FROM shuffles) AS drift) books
 WHERE drift <> 0;
