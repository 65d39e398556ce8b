-- A gate knows only the card's serial number.
\set request random(1, 9000000000000000000)
\set serial 7919 * case when random(1, 5) = 1 then random(1, :busy) else random(1, :cards) end
\set period :clock / :period_seconds
\set fare random(150, 400)
BEGIN ISOLATION LEVEL SERIALIZABLE;
SELECT card_id AS card, cap AS cap FROM cards WHERE serial_no = :serial \gset
SELECT coalesce(sum(fare), 0)::bigint AS spent FROM rides WHERE card_id = :card AND period = :period \gset
\set fare case when :spent + :fare > :cap then :cap - :spent else :fare end
INSERT INTO rides VALUES (:card, :period, :request, :fare);
COMMIT;
