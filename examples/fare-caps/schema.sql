-- A card pays for its rides until it reaches a cap for the period. Only a range read guards the cap.

CREATE TABLE cards (
    card_id   bigint PRIMARY KEY,
    serial_no bigint NOT NULL UNIQUE,
    holder_id bigint NOT NULL,
    cap       bigint NOT NULL
);
CREATE INDEX ON cards (holder_id);

CREATE TABLE rides (
    card_id    bigint NOT NULL,
    period     bigint NOT NULL,
    request_id bigint NOT NULL,
    fare       bigint NOT NULL CHECK (fare >= 0),
    PRIMARY KEY (card_id, period, request_id)
);
