-- Kestrel's tables, with statements and a ledger that keep only the last :keep seconds.

-- What has expired is added up, so that the books still show a row that is lost or counted twice.
CREATE TABLE expired (
    stripe int,
    kind   text,
    rows   bigint NOT NULL,
    amount bigint NOT NULL,
    PRIMARY KEY (stripe, kind)
);

CREATE FUNCTION add_up_expired() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    chosen int := floor(random() * 1000);
BEGIN
    IF TG_TABLE_NAME = 'fare_ledger' THEN
        INSERT INTO expired SELECT chosen, 'ledger', count(*), sum(amount - refunded) FROM gone
        ON CONFLICT (stripe, kind) DO UPDATE
            SET rows = expired.rows + excluded.rows, amount = expired.amount + excluded.amount;
    ELSE
        INSERT INTO expired SELECT chosen, kind, count(*), sum(amount) FROM gone GROUP BY kind
        ON CONFLICT (stripe, kind) DO UPDATE
            SET rows = expired.rows + excluded.rows, amount = expired.amount + excluded.amount;
    END IF;
    RETURN NULL;
END $$;

CREATE TABLE fares (
    city   int    NOT NULL,
    zone   int    NOT NULL,
    amount bigint NOT NULL,
    PRIMARY KEY (city, zone)
);

CREATE TABLE wallets (
    rider_id     bigint PRIMARY KEY,
    city         int    NOT NULL,
    status       text   NOT NULL DEFAULT 'active',
    balance      bigint NOT NULL CHECK (balance >= 0),
    unsettled    bigint NOT NULL DEFAULT 0,  -- fares taken, not yet paid out to an agency
    last_used_at timestamptz
);

-- A rider's statement. Its key makes a repeated request fail instead of charging twice.
CREATE TABLE wallet_entries (
    rider_id      bigint NOT NULL,
    request_id    bigint NOT NULL,
    kind          text   NOT NULL,
    amount        bigint NOT NULL,
    balance_after bigint NOT NULL,
    created_at    timestamptz NOT NULL,
    expires_at    timestamptz NOT NULL DEFAULT now() + :keep * interval '1 second',
    PRIMARY KEY (rider_id, request_id)
) WITH (ttl_expiration_expression = 'expires_at');

-- Account 0 is the agency's settlement account; the others are merchants.
CREATE TABLE accounts (
    account_id bigint PRIMARY KEY,
    name       text   NOT NULL,
    balance    bigint NOT NULL CHECK (balance >= 0)
);

CREATE TABLE fare_ledger (
    request_id bigint PRIMARY KEY,
    rider_id   bigint NOT NULL,
    account_id bigint NOT NULL,
    amount     bigint NOT NULL,
    refunded   bigint NOT NULL DEFAULT 0,
    expires_at timestamptz NOT NULL DEFAULT now() + :keep * interval '1 second',
    CHECK (refunded <= amount)
) WITH (ttl_expiration_expression = 'CASE WHEN request_id >= 0 THEN expires_at END');

CREATE TRIGGER add_up AFTER DELETE ON wallet_entries REFERENCING OLD TABLE AS gone
    EXECUTE FUNCTION add_up_expired();
CREATE TRIGGER add_up AFTER DELETE ON fare_ledger REFERENCING OLD TABLE AS gone
    EXECUTE FUNCTION add_up_expired();
