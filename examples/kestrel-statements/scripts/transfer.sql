-- One transfer in five stays inside one of 50 households of four, so opposite transfers meet.
\set request random(1, 9000000000000000000)
\set household random(1, 100) <= 20
\set rider case when :household then random(1, 200) else random(1, :riders) end
\set other case when :household then 1 + (:rider - 1) / 4 * 4 + (:rider - 1 + random(1, 3)) % 4 else 1 + (:rider - 1 + random(1, :riders - 1)) % :riders end
\set amount random(100, 2000)
BEGIN;
UPDATE wallets SET balance = balance - :amount, last_used_at = now()
 WHERE rider_id = :rider AND status = 'active' RETURNING balance AS after \gset
INSERT INTO wallet_entries VALUES (:rider, :request, 'transfer', 0 - :amount::bigint, :after, now());
UPDATE wallets SET balance = balance + :amount, last_used_at = now()
 WHERE rider_id = :other AND status = 'active' RETURNING balance AS after \gset
INSERT INTO wallet_entries VALUES (:other, :request, 'transfer_in', :amount, :after, now());
COMMIT;
