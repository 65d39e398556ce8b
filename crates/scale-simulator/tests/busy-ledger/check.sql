SELECT 'money was made or lost', total FROM (SELECT sum(balance) AS total FROM accounts) books WHERE total <> 0;

SELECT 'a running balance does not follow the ids', entry_id
  FROM (SELECT entry_id, balance, sum(amount) OVER (PARTITION BY account_id ORDER BY entry_id) AS due FROM entries) running
 WHERE balance <> due LIMIT 5;
