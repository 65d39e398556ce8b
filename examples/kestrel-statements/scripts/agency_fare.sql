\set request random(1, 9000000000000000000)
\set rider case when random(1, 100) <= 5 then random(1, 1000) else random(1, :riders) end
\set amount random(150, 600)
BEGIN;
UPDATE wallets SET balance = balance - :amount, last_used_at = now()
 WHERE rider_id = :rider AND status = 'active' RETURNING balance AS after \gset
INSERT INTO wallet_entries VALUES (:rider, :request, 'pay', 0 - :amount::bigint, :after, now());
UPDATE accounts SET balance = balance + :amount WHERE account_id = 0;
INSERT INTO fare_ledger (request_id, rider_id, account_id, amount)
VALUES (:request, :rider, 0, :amount);
COMMIT;
