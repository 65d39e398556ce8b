-- Pool 1 is the hot row, and pool 2 receives what is swept from it. There is no CHECK: the guard
-- in debit_pool alone keeps the balance from going below zero.

CREATE TABLE pools (
    pool_id int    PRIMARY KEY,
    balance bigint NOT NULL
);

CREATE TABLE movements (
    member_id  bigint NOT NULL,
    request_id bigint NOT NULL,
    kind       text   NOT NULL,
    amount     bigint NOT NULL,
    PRIMARY KEY (member_id, request_id)
);
