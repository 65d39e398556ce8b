SELECT 'money was made or lost', sum(balance)
  FROM accounts HAVING sum(balance) <> count(*) * :opening;

SELECT 'a balance differs from its transfers', account_id
  FROM (SELECT account_id, balance - :opening AS change FROM accounts
        UNION ALL SELECT payer, amount FROM transfers
        UNION ALL SELECT payee, -amount FROM transfers) books
 GROUP BY account_id HAVING sum(change) <> 0 LIMIT 5;

SELECT 'a reward outlived its rollback', account_id FROM rewards WHERE is_wanted = 0 LIMIT 5;
