SELECT 'a performer differs from the tips', p.performer_id
  FROM performers p
  LEFT JOIN (SELECT performer_id, sum(amount) AS earned, count(*) AS tip_count
               FROM tips GROUP BY performer_id) t
    ON t.performer_id = p.performer_id
 WHERE p.earned <> coalesce(t.earned, 0) OR p.tip_count <> coalesce(t.tip_count, 0)
 LIMIT 5;

SELECT 'money appeared or vanished', drift
  FROM (SELECT (SELECT sum(credit - :opening) FROM fans)
             + (SELECT sum(earned) FROM performers) AS drift) books
 WHERE drift <> 0;
