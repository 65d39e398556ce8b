-- What releases can store from cluster version 1 on.
CREATE ROLE planner;
CREATE SCHEMA fleet AUTHORIZATION planner;
CREATE TYPE fleet.mood AS ENUM ('sad', 'glad');
ALTER TYPE fleet.mood ADD VALUE 'calm' BEFORE 'glad';
CREATE TYPE fleet.pair AS (name text, amount numeric);
CREATE DOMAIN fleet.positive AS int CHECK (VALUE > 0);
CREATE TABLE fleet.drivers (
    id      int PRIMARY KEY,
    mood    fleet.mood DEFAULT 'calm',
    shifts  fleet.positive DEFAULT 1,
    doubled int GENERATED ALWAYS AS (shifts * 2) STORED,
    best    fleet.pair,
    extra   jsonb,
    badge   int UNIQUE DEFERRABLE INITIALLY DEFERRED
);
ALTER TABLE fleet.drivers OWNER TO planner;
CREATE INDEX ON fleet.drivers ((extra->>'n'));
CREATE INDEX ON fleet.drivers (mood, best);
INSERT INTO fleet.drivers (id, best, extra, badge)
    SELECT n, ROW('x', n)::fleet.pair, jsonb_build_object('n', n), n FROM generate_series(1, 20) n;
?SELECT id FROM fleet.drivers WHERE extra->>'n' = '11' -- 11
?SELECT id FROM fleet.drivers WHERE mood = 'calm' AND best = ROW('x', 9)::fleet.pair -- 9
?SELECT enum_range(NULL::fleet.mood) -- {sad,calm,glad}
?UPDATE fleet.drivers SET shifts = 0 -- 23514
?UPDATE fleet.drivers SET badge = 2 WHERE id = 1 RETURNING badge -- 2
?UPDATE fleet.drivers SET badge = 2 WHERE id = 1; SET CONSTRAINTS ALL IMMEDIATE -- 23505
?SET ROLE planner; SELECT count(*) FROM fleet.drivers -- 20

CREATE TABLE fleet.shifts (driver int REFERENCES fleet.drivers, day date) PARTITION BY RANGE (day);
CREATE TABLE fleet.early PARTITION OF fleet.shifts FOR VALUES FROM (MINVALUE) TO ('2024-01-10');
CREATE TABLE fleet.later PARTITION OF fleet.shifts DEFAULT;
CREATE FUNCTION fleet.count_shift() RETURNS trigger LANGUAGE plpgsql SET search_path = fleet AS $$
BEGIN
    UPDATE drivers SET shifts = shifts + TG_ARGV[0]::int WHERE id = NEW.driver;
    RETURN NEW;
END $$;
CREATE TRIGGER counted AFTER INSERT ON fleet.shifts FOR EACH ROW WHEN (NEW.driver > 1) EXECUTE FUNCTION fleet.count_shift(5);
INSERT INTO fleet.shifts SELECT id, date '2024-01-01' + id FROM fleet.drivers;
?SELECT count(*) FROM fleet.early -- 8
?INSERT INTO fleet.shifts VALUES (1, '2024-01-01'), (2, '2030-01-01'); SELECT doubled FROM fleet.drivers WHERE id <= 3 ORDER BY id -- 2 22 12
?INSERT INTO fleet.shifts VALUES (21, '2024-01-01') -- 23503

CREATE TABLE tickets (id int PRIMARY KEY, until timestamptz) WITH (ttl_expiration_expression = 'until');
CREATE TABLE expired (id int);
CREATE FUNCTION note_expired() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO expired VALUES (OLD.id); RETURN OLD; END';
CREATE TRIGGER noted AFTER DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION note_expired();
INSERT INTO tickets VALUES (1, '2999-01-01 00:00+00');

CREATE PUBLICATION archive FOR TABLE ledger;
SELECT pg_create_logical_replication_slot('archive', 'pgoutput');
?SELECT tablename FROM pg_publication_tables -- ledger

CREATE DATABASE shop;
\connect shop
CREATE TABLE goods AS SELECT 'tea' AS name;
