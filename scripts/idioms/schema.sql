CREATE TABLE entries (id bigserial PRIMARY KEY, amount bigint NOT NULL, balance_after bigint);

CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
INSERT INTO accounts VALUES (1, 0);

CREATE FUNCTION pay(p_amount bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + p_amount WHERE id = 1;
    INSERT INTO entries (amount) VALUES (p_amount);
END $$;

CREATE FUNCTION pay_returning(p_amount bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    v_balance bigint;
BEGIN
    UPDATE accounts SET balance = balance + p_amount WHERE id = 1 RETURNING balance INTO v_balance;
    INSERT INTO entries (amount, balance_after) VALUES (p_amount, v_balance);
END $$;

CREATE TABLE jobs (id bigint PRIMARY KEY, state text NOT NULL, priority int NOT NULL, takers int NOT NULL DEFAULT 0);
CREATE INDEX ON jobs (state, priority, id);
