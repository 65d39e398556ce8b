-- Items move between the five bins of a shelf, so each shelf's total never changes.

CREATE TABLE bins (
    bin_id  bigint PRIMARY KEY,
    shelf   bigint NOT NULL,
    items   bigint NOT NULL,
    touches bigint NOT NULL DEFAULT 0
);

CREATE TABLE shuffles (
    request_id bigint PRIMARY KEY,
    kind       text NOT NULL,
    bin_count  int  NOT NULL
);
