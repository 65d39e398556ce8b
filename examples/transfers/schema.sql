-- An application that does its own arithmetic, as with an ORM.

CREATE TABLE accounts (
    account_id bigint PRIMARY KEY,
    balance    bigint NOT NULL CHECK (balance >= 0)
);

CREATE TABLE transfers (
    payer      bigint NOT NULL,
    request_id bigint NOT NULL,
    payee      bigint NOT NULL,
    amount     bigint NOT NULL,
    PRIMARY KEY (payer, request_id)
);

CREATE TABLE rewards (
    account_id bigint NOT NULL,
    request_id bigint NOT NULL,
    is_wanted  int    NOT NULL,
    PRIMARY KEY (account_id, request_id)
);
