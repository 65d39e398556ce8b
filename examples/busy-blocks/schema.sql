-- One account pays up to four others, so the total never changes.

CREATE TABLE accounts (
    account_id   bigint PRIMARY KEY,
    balance      bigint NOT NULL CHECK (balance >= 0),
    moves        bigint NOT NULL DEFAULT 0,
    last_request bigint
);

CREATE TABLE requests (
    request_id bigint PRIMARY KEY,
    payer      bigint NOT NULL
);

CREATE TABLE entries (
    entry_id   bigserial PRIMARY KEY,
    request_id bigint NOT NULL
);
