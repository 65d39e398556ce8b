-- What every release can store. The cluster version did not exist yet, and is written as 0.
CREATE TABLE cities (id int PRIMARY KEY, name text NOT NULL);
SELECT create_reference_table('cities');
CREATE TABLE riders (
    id     bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    n      int NOT NULL UNIQUE,
    email  varchar(40),
    city   int DEFAULT 1 REFERENCES cities,
    credit numeric(10, 2) CHECK (credit >= 0)
);
CREATE UNIQUE INDEX by_email ON riders (lower(email));
CREATE INDEX by_credit ON riders (credit) WHERE city = 0;
CREATE TABLE trips (id serial PRIMARY KEY, rider int REFERENCES riders (n) ON DELETE CASCADE, fare int);
SELECT create_distributed_table('trips', 'rider');
CREATE VIEW takings AS
    SELECT name, sum(fare) AS total FROM trips JOIN riders ON n = rider JOIN cities ON cities.id = city GROUP BY name;
COMMENT ON TABLE riders IS 'Who travels';
INSERT INTO cities VALUES (0, 'Oslo'), (1, 'Lima');
INSERT INTO riders (n, email, city, credit) SELECT n, n || '@Example.com', n % 2, n / 4.0 FROM generate_series(1, 40) n;
INSERT INTO trips (rider, fare) SELECT n, 100 + n FROM riders;
?SELECT string_agg(name || total, ' ' ORDER BY name) FROM takings -- Lima2400 Oslo2420
?SELECT n FROM riders WHERE lower(email) = '7@example.com' -- 7
?SELECT n FROM riders WHERE credit = 2.5 AND city = 0 -- 10
?SELECT fare FROM trips WHERE rider = 33 -- 133
?INSERT INTO riders (n, email) VALUES (41, '7@EXAMPLE.com') -- 23505
?INSERT INTO riders (n) VALUES (40) -- 23505
?INSERT INTO riders (n, city) VALUES (41, 2) -- 23503
?INSERT INTO riders (n, credit) VALUES (41, -1) -- 23514
?INSERT INTO cities VALUES (2, NULL) -- 23502
?INSERT INTO riders (n) VALUES (41) RETURNING city -- 1
?DELETE FROM riders WHERE n <= 5; SELECT count(*) FROM trips -- 35
?SELECT obj_description('riders'::regclass, 'pg_class') -- Who travels

-- Each type as a value and as a key, in a table without a primary key whose rows have several layouts.
CREATE TABLE "Odd.one" (
    a int2, gone text, b int8, c numeric, d real, e float8, f bool, g text, h char(3), i bytea, j uuid,
    k date, l timestamp, m timestamptz, o interval, p text[], UNIQUE (a, b, c, d, e, f, g, h, i, j, k, l, m, o, p)
);
INSERT INTO "Odd.one" VALUES (
    -1, 'gone', 9007199254740993, -1.500, 0.1, 1e-300, true, E'é\t\\', 'ab', '\x00ff', md5('')::uuid,
    '2024-02-29', '1999-12-31 23:59:59.5', '2024-01-01 00:00+02', '1 mon -2 days 3 s', '{a,NULL,"b c"}'
);
ALTER TABLE "Odd.one" DROP gone;
ALTER TABLE "Odd.one" ADD added int DEFAULT 7;
INSERT INTO "Odd.one" (added) VALUES (8), (8);
?SELECT concat_ws(' ', b, c, d, e, f, g = E'é\t\\', h::text, i, j) FROM "Odd.one" WHERE a = -1 -- 9007199254740993 -1.500 0.1 1e-300 t t ab \x00ff d41d8cd9-8f00-b204-e980-0998ecf8427e
?SELECT concat_ws(' ', k, l, m AT TIME ZONE 'UTC', o, p) FROM "Odd.one" WHERE a = -1 -- 2024-02-29 1999-12-31 23:59:59.5 2023-12-31 22:00:00 1 mon -2 days +00:00:03 {a,NULL,"b c"}
?INSERT INTO "Odd.one" SELECT * FROM "Odd.one" -- 23505
?INSERT INTO "Odd.one" (added) VALUES (8); SELECT sum(added) FROM "Odd.one" -- 31

-- Only the first release read these at each insert.
CREATE TABLE stamps (bare timestamptz DEFAULT 'now', typed timestamp DEFAULT 'NOW'::timestamp, word text DEFAULT 'now');
?INSERT INTO stamps DEFAULT VALUES RETURNING word -- now

CREATE SEQUENCE countdown INCREMENT -3 START -10;
SELECT nextval('countdown');
?SELECT nextval('countdown') < -10 -- t
?SELECT nextval('trips_id_seq') > max(id) FROM trips -- t
?INSERT INTO riders (n) VALUES (41); SELECT n FROM riders ORDER BY id DESC LIMIT 1 -- 41

-- The payments that are under way when the cluster is killed.
CREATE TABLE wallets (id int PRIMARY KEY, balance bigint CHECK (balance >= 0));
CREATE SEQUENCE receipts;
CREATE TABLE ledger (request int PRIMARY KEY, payer int, payee int, receipt bigint UNIQUE DEFAULT nextval('receipts'));
INSERT INTO wallets SELECT generate_series(0, 199), 1000000;
CREATE FUNCTION pay(wanted int) RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    UPDATE wallets SET balance = balance - 1 WHERE id = wanted % 97;
    UPDATE wallets SET balance = balance + 1 WHERE id = 100 + wanted % 89;
    INSERT INTO ledger VALUES (wanted, wanted % 97, 100 + wanted % 89);
    RETURN wanted;
END $$;
CREATE FUNCTION trips_of(who int DEFAULT 3) RETURNS SETOF trips LANGUAGE sql STABLE AS 'SELECT * FROM trips WHERE rider = who';
CREATE PROCEDURE twice(INOUT n int) LANGUAGE plpgsql AS 'BEGIN n := 2 * n; END';
?SELECT fare FROM trips_of() -- 103
?CALL twice(21) -- 42

CREATE ROLE auditors;
CREATE USER gate PASSWORD 'an old secret' IN ROLE auditors;
REVOKE ALL ON FUNCTION pay FROM PUBLIC;
GRANT EXECUTE ON FUNCTION pay TO gate;
GRANT SELECT ON takings TO auditors;
?SET ROLE gate; SELECT count(*) FROM takings -- 2
?SET ROLE gate; SELECT pay(0) -- 0
?SET ROLE gate; SELECT * FROM wallets -- 42501
?SET ROLE auditors; SELECT pay(0) -- 42501
