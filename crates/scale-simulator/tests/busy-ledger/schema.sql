CREATE TABLE accounts (
    account_id bigint PRIMARY KEY,
    balance    bigint NOT NULL
);

CREATE TABLE entries (
    entry_id   bigserial,
    account_id bigint NOT NULL,
    request_id bigint NOT NULL,
    amount     bigint NOT NULL,
    balance    bigint NOT NULL,
    PRIMARY KEY (account_id, request_id)
);
