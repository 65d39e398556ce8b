SELECT 'the wallets differ from their statements', drift
  FROM (SELECT (SELECT sum(balance - :opening) FROM wallets)
             - (SELECT coalesce(sum(amount), 0) FROM wallet_entries)
             - (SELECT coalesce(sum(amount), 0) FROM expired WHERE kind <> 'ledger') AS drift) books
 WHERE drift <> 0;

SELECT 'the accounts differ from the ledger', drift
  FROM (SELECT (SELECT sum(balance) FROM accounts)
             - (SELECT sum(amount - refunded) FROM fare_ledger)
             - (SELECT coalesce(sum(amount), 0) FROM expired WHERE kind = 'ledger') AS drift) books
 WHERE drift <> 0;
