CREATE TABLE counters (
    counter_id int    PRIMARY KEY,
    issued     bigint NOT NULL
);

CREATE TABLE customers (
    customer_id bigint PRIMARY KEY,
    owed        bigint NOT NULL
);

CREATE TABLE invoices (
    customer_id bigint NOT NULL,
    request_id  bigint NOT NULL,
    amount      bigint NOT NULL,
    number      bigint,
    PRIMARY KEY (customer_id, request_id)
);
