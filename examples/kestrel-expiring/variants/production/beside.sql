-- rate: 1
-- Finance checks that the accounts agree with the ledger. If they do not, this divides by zero.
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
SELECT sum(balance) AS held FROM accounts \gset
SELECT sum(amount - refunded) + (SELECT coalesce(sum(amount), 0) FROM expired WHERE kind = 'ledger') AS owed FROM fare_ledger \gset
COMMIT;
\set checked 1 / case when :held = :owed then 1 else 0 end
