\set request random(1, 9000000000000000000)
\set payment 0 - random(1, :payments)
\set amount 1
BEGIN;
UPDATE fare_ledger SET refunded = refunded + :amount WHERE request_id = :payment
RETURNING rider_id AS rider, account_id AS account \gset
UPDATE accounts SET balance = balance - :amount WHERE account_id = :account;
UPDATE wallets SET balance = balance + :amount, last_used_at = now()
 WHERE rider_id = :rider AND status = 'active' RETURNING balance AS after \gset
INSERT INTO wallet_entries VALUES (:rider, :request, 'refund', :amount, :after, now());
COMMIT;
