CREATE FUNCTION credit_pool(p_member bigint, p_request bigint, p_amount bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE pools SET balance = balance + p_amount WHERE pool_id = 1;
    INSERT INTO movements VALUES (p_member, p_request, 'credit', p_amount);
END $$;

-- Returns 1 if the pool could pay, and 0 if not. Either way the request is recorded.
CREATE FUNCTION debit_pool(p_member bigint, p_request bigint, p_amount bigint)
RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    UPDATE pools SET balance = balance - p_amount WHERE pool_id = 1 AND balance >= p_amount;
    IF NOT FOUND THEN
        INSERT INTO movements VALUES (p_member, p_request, 'debit', 0);
        RETURN 0;
    END IF;
    INSERT INTO movements VALUES (p_member, p_request, 'debit', -p_amount);
    RETURN 1;
END $$;

CREATE FUNCTION sweep_pool(p_request bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_balance bigint;
BEGIN
    SELECT balance INTO STRICT v_balance FROM pools WHERE pool_id = 1 FOR UPDATE;
    UPDATE pools SET balance = 0 WHERE pool_id = 1;
    UPDATE pools SET balance = balance + v_balance WHERE pool_id = 2;
    INSERT INTO movements VALUES (0, p_request, 'sweep', -v_balance);
    RETURN v_balance;
END $$;
