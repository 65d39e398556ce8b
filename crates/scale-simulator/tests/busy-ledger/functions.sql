CREATE FUNCTION post(request bigint, account bigint, change bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE after bigint;
BEGIN
    UPDATE accounts SET balance = balance + change WHERE account_id = account RETURNING balance INTO after;
    INSERT INTO entries (account_id, request_id, amount, balance) VALUES (account, request, change, after);
END $$;

CREATE FUNCTION pay(request bigint, rider bigint, merchant bigint, agency bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM post(request, rider, -10);
    PERFORM post(request, merchant, 9);
    PERFORM post(request, agency, 1);
END $$;
