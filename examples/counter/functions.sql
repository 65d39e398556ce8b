-- Nothing else in the transaction depends on the number.
CREATE FUNCTION invoice(p_customer bigint, p_request bigint, p_amount bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_number bigint;
BEGIN
    UPDATE customers SET owed = owed + p_amount WHERE customer_id = p_customer;
    INSERT INTO invoices VALUES (p_customer, p_request, p_amount, NULL);
    UPDATE counters SET issued = issued + 1 WHERE counter_id = 1 RETURNING issued INTO v_number;
    RETURN v_number;
END $$;

-- The number is written on another shard, so the counter stays locked across the network.
CREATE FUNCTION numbered_invoice(p_customer bigint, p_request bigint, p_amount bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_number bigint;
BEGIN
    UPDATE customers SET owed = owed + p_amount WHERE customer_id = p_customer;
    UPDATE counters SET issued = issued + 1 WHERE counter_id = 1 RETURNING issued INTO v_number;
    INSERT INTO invoices VALUES (p_customer, p_request, p_amount, v_number);
    RETURN v_number;
END $$;
