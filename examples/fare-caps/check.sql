SELECT 'a card paid more than its cap', card_id
  FROM rides GROUP BY card_id, period HAVING sum(fare) > :period_cap LIMIT 5;
