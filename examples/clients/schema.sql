-- What every example here pays with. The request id makes a payment safe to send twice.
CREATE TABLE purses (
    id      bigint PRIMARY KEY,
    balance numeric(18, 2) NOT NULL CHECK (balance >= 0)
);

CREATE TABLE payments (
    request_id uuid PRIMARY KEY,
    payer      bigint NOT NULL,
    payee      bigint NOT NULL,
    amount     numeric(18, 2) NOT NULL CHECK (amount > 0 AND amount <> 'NaN'),
    paid_at    timestamptz NOT NULL DEFAULT now()
);

-- An earlier try with the same id may still be on its way. So a refusal is stored too, and every try
-- gives the same answer.
CREATE TABLE refusals (request_id uuid PRIMARY KEY);

CREATE FUNCTION pay_once(request uuid, from_id bigint, to_id bigint, price numeric) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM refusals WHERE request_id = request) THEN
        RETURN 'refused';
    END IF;
    -- Or each purse would round a half cent its own way.
    price := round(price, 2);
    INSERT INTO payments (request_id, payer, payee, amount)
    VALUES (request, from_id, to_id, price) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN 'already paid';
    END IF;
    UPDATE purses SET balance = balance - price WHERE id = from_id;
    IF NOT FOUND THEN RAISE no_data_found; END IF;
    UPDATE purses SET balance = balance + price WHERE id = to_id;
    IF NOT FOUND THEN RAISE no_data_found; END IF;
    RETURN 'paid';
EXCEPTION WHEN check_violation OR no_data_found THEN
    INSERT INTO refusals VALUES (request);
    RETURN 'refused';
END $$;

INSERT INTO purses VALUES (1, 1000), (2, 0);
