SELECT 'money was made or lost', sum(balance)
  FROM accounts HAVING sum(balance) <> count(*) * :opening;

SELECT 'an account differs from its requests', account_id
  FROM (SELECT account_id, moves FROM accounts UNION ALL SELECT payer, -1 FROM requests) books
 WHERE :inserts > 0
 GROUP BY account_id HAVING sum(moves) <> 0 LIMIT 5;
