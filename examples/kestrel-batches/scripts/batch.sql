-- Six taps, a fare, two payments to merchants and a transfer.
\set request random(1, 9000000000000000000)
\set r0 random(1, :riders)
\set r1 random(1, :riders)
\set r2 random(1, :riders)
\set r3 random(1, :riders)
\set r4 random(1, :riders)
\set r5 random(1, :riders)
\set r6 random(1, :riders)
\set r7 random(1, :riders)
\set r8 random(1, :riders)
\set r9 random(1, :riders)
\set other 1 + (:r9 - 1 + random(1, :riders - 1)) % :riders
\set shop random(1, 10000)
\set cafe random(1, 10000)
SELECT pay_batch(:r0, :request, :r1, :r2, :r3, :r4, :r5, :r6, :r7, :r8, :r9, :other, :shop, :cafe);
