-- One transfer in five stays inside one of the households of four, so opposite transfers meet.
\set request random(1, 9000000000000000000)
\set household random(1, 100) <= 20
\set rider case when :household then random(1, 4 * :households) else random(1, :riders) end
\set other case when :household then 1 + (:rider - 1) / 4 * 4 + (:rider - 1 + random(1, 3)) % 4 else 1 + (:rider - 1 + random(1, :riders - 1)) % :riders end
\set amount random(100, 2000)
SELECT transfer(:rider, :request, :other, :amount);
