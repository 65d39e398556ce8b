SELECT 'a pool is below its floor', pool_id FROM pools WHERE balance < 0;

SELECT 'the pool differs from its movements', balance
  FROM pools WHERE pool_id = 1 AND balance <> (SELECT coalesce(sum(amount), 0) FROM movements);

SELECT 'what was swept went astray', balance
  FROM pools
 WHERE pool_id = 2
   AND balance + (SELECT coalesce(sum(amount), 0) FROM movements WHERE kind = 'sweep') <> 0;
