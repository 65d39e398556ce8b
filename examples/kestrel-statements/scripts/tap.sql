\set request random(1, 9000000000000000000)
\set rider case when random(1, 100) <= 5 then random(1, 1000) else random(1, :riders) end
\set city 1 + :rider % 14
\set zone random(1, 6)
BEGIN;
SELECT amount AS fare FROM fares WHERE city = :city AND zone = :zone \gset
UPDATE wallets SET unsettled = unsettled + :fare WHERE rider_id = :rider;
UPDATE wallets SET balance = balance - :fare, last_used_at = now()
 WHERE rider_id = :rider AND status = 'active' RETURNING balance AS after \gset
INSERT INTO wallet_entries VALUES (:rider, :request, 'tap', 0 - :fare::bigint, :after, now());
COMMIT;
