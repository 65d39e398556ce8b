\set request random(1, 9000000000000000000)
\set fan random(1, :fans)
\set performer random(1, :performers)
\set amount random(100, 2000)
SELECT tip(:fan, :request, :performer, :amount);
