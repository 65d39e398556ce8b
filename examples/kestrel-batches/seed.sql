-- The payments have consecutive request ids, since a rider may come twice.
CREATE OR REPLACE FUNCTION pay_batch(r0 bigint, request bigint, r1 bigint, r2 bigint, r3 bigint, r4 bigint, r5 bigint,
                                     r6 bigint, r7 bigint, r8 bigint, r9 bigint, other bigint, shop bigint, cafe bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM tap(r0, request, 1, 1);
    PERFORM tap(r1, request + 1, 1, 1);
    PERFORM pay(r2, request + 2, shop, 100);
    PERFORM tap(r3, request + 3, 1, 1);
    PERFORM tap(r4, request + 4, 1, 1);
    PERFORM pay(r5, request + 5, 0, 100);
    PERFORM tap(r6, request + 6, 1, 1);
    PERFORM pay(r7, request + 7, cafe, 100);
    PERFORM tap(r8, request + 8, 1, 1);
    PERFORM transfer(r9, request + 9, other, 100);
END $$;
