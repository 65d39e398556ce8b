-- Everything but the catalogue of items is distributed by warehouse.

CREATE TABLE items (
    item_id int PRIMARY KEY,
    name    varchar(24)  NOT NULL,
    price   numeric(5,2) NOT NULL
);

CREATE TABLE warehouses (
    warehouse_id int PRIMARY KEY,
    tax          numeric(4,4)  NOT NULL,
    takings      numeric(16,2) NOT NULL DEFAULT 0
);

CREATE TABLE districts (
    warehouse_id int NOT NULL,
    district_id  int NOT NULL,
    tax          numeric(4,4)  NOT NULL,
    takings      numeric(16,2) NOT NULL DEFAULT 0,
    last_order   int NOT NULL DEFAULT 0,
    PRIMARY KEY (warehouse_id, district_id)
);

CREATE TABLE buyers (
    warehouse_id int NOT NULL,
    district_id  int NOT NULL,
    buyer_id     int NOT NULL,
    name         varchar(24)   NOT NULL,
    discount     numeric(4,4)  NOT NULL,
    balance      numeric(16,2) NOT NULL DEFAULT 0,
    payments     int NOT NULL DEFAULT 0,
    PRIMARY KEY (warehouse_id, district_id, buyer_id)
);

CREATE TABLE stock (
    warehouse_id int NOT NULL,
    item_id      int NOT NULL,
    quantity     int NOT NULL CHECK (quantity >= 10),
    sold         bigint NOT NULL DEFAULT 0,
    PRIMARY KEY (warehouse_id, item_id)
);

CREATE TABLE orders (
    warehouse_id int NOT NULL,
    district_id  int NOT NULL,
    order_id     int NOT NULL,
    request_id   bigint NOT NULL,
    buyer_id     int NOT NULL,
    line_count   int NOT NULL,
    placed_at    timestamptz NOT NULL,
    PRIMARY KEY (warehouse_id, district_id, order_id),
    UNIQUE (warehouse_id, request_id)
);

CREATE TABLE order_lines (
    warehouse_id int NOT NULL,
    district_id  int NOT NULL,
    order_id     int NOT NULL,
    line         int NOT NULL,
    item_id      int NOT NULL,
    supplier_id  int NOT NULL,
    quantity     int NOT NULL,
    amount       numeric(8,2) NOT NULL,
    PRIMARY KEY (warehouse_id, district_id, order_id, line)
);

CREATE TABLE history (
    warehouse_id int NOT NULL,
    request_id   bigint NOT NULL,
    district_id  int NOT NULL,
    amount       numeric(8,2) NOT NULL,
    paid_at      timestamptz NOT NULL,
    PRIMARY KEY (warehouse_id, request_id)
);
