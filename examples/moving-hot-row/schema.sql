CREATE TABLE fans (
    fan_id bigint PRIMARY KEY,
    credit bigint NOT NULL CHECK (credit >= 0)
);

CREATE TABLE performers (
    performer_id int    PRIMARY KEY,
    earned       bigint NOT NULL,
    tip_count    int    NOT NULL
);

CREATE TABLE tips (
    fan_id       bigint NOT NULL,
    request_id   bigint NOT NULL,
    performer_id int    NOT NULL,
    amount       bigint NOT NULL,
    PRIMARY KEY (fan_id, request_id)
);
