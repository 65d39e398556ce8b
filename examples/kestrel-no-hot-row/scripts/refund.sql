-- Every third old payment went to the settlement account, so those are left alone.
\set request random(1, 9000000000000000000)
\set payment random(1, 2) - 3 * random(1, :payments / 3)
SELECT refund(:payment, :request, 1);
