\set request random(1, 9000000000000000000)
\set rider case when random(1, 100) <= 5 then random(1, 1000) else random(1, :riders) end
\set second 1 + (:rider - 1 + random(1, 50)) % :riders
\set third 1 + (:rider - 1 + :riders - random(1, 50)) % :riders
\set account random_zipfian(1, 10000, 1.01)
\set share random(100, 500)
\set amount 3 * :share
BEGIN;
UPDATE wallets SET balance = balance - :share, last_used_at = now()
 WHERE rider_id = :rider AND status = 'active' RETURNING balance AS after \gset
INSERT INTO wallet_entries VALUES (:rider, :request, 'group_fare', 0 - :share::bigint, :after, now());
UPDATE wallets SET balance = balance - :share, last_used_at = now()
 WHERE rider_id = :second AND status = 'active' RETURNING balance AS after \gset
INSERT INTO wallet_entries VALUES (:second, :request, 'group_share', 0 - :share::bigint, :after, now());
UPDATE wallets SET balance = balance - :share, last_used_at = now()
 WHERE rider_id = :third AND status = 'active' RETURNING balance AS after \gset
INSERT INTO wallet_entries VALUES (:third, :request, 'group_share', 0 - :share::bigint, :after, now());
UPDATE accounts SET balance = balance + :amount WHERE account_id = :account;
INSERT INTO fare_ledger (request_id, rider_id, account_id, amount)
VALUES (:request, :rider, :account, :amount);
COMMIT;
