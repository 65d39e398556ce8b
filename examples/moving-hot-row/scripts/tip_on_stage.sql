\set request random(1, 9000000000000000000)
\set fan random(1, :fans)
\set performer 1 + :clock * 7919 % :performers
\set amount random(100, 2000)
SELECT tip(:fan, :request, :performer, :amount);
