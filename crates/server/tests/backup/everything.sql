-- One of every kind of object that a backup must carry, with awkward names, values and histories.

CREATE SEQUENCE countdown AS int INCREMENT -3 MINVALUE -100 MAXVALUE 50 START 20 CYCLE;
CREATE SEQUENCE untouched START 7;
CREATE SEQUENCE spent MAXVALUE 2;
SELECT nextval('countdown'), nextval('spent'), nextval('spent');

CREATE FUNCTION twice(n int DEFAULT 21) RETURNS int STRICT IMMUTABLE LANGUAGE sql AS 'SELECT 2 * n';

CREATE TABLE colours (name text PRIMARY KEY, hue smallint CHECK (hue BETWEEN 0 AND 359));
SELECT create_reference_table('colours');
INSERT INTO colours VALUES ('red', 0), ('teal', 180);

CREATE TABLE "Odd ""name"";" (
    id       bigint GENERATED ALWAYS AS IDENTITY (START 100) PRIMARY KEY,
    "select" varchar(12) NOT NULL DEFAULT 'it''s',
    doomed   int,
    colour   text REFERENCES colours ON DELETE SET NULL,
    price    numeric(8,2) UNIQUE
);
INSERT INTO "Odd ""name"";" (colour, price) VALUES ('red', 1.5), ('teal', 2), (NULL, NULL);
ALTER TABLE "Odd ""name"";" DROP COLUMN doomed;
ALTER TABLE "Odd ""name"";" ADD COLUMN late int DEFAULT twice(4);

CREATE TABLE readings (at timestamptz PRIMARY KEY, n int);
SELECT create_distributed_table('readings', 'at', interval '90 minutes');
INSERT INTO readings SELECT timestamptz '2024-01-01' + n * interval '1 hour', n FROM generate_series(1, 20) n;

CREATE TABLE parts (id serial PRIMARY KEY, maker int NOT NULL, whole int REFERENCES parts ON DELETE CASCADE);
SELECT create_distributed_table('parts', 'maker');
CREATE INDEX parts_by_whole ON parts (whole);
CREATE UNIQUE INDEX parts_by_parity ON parts ((maker % 2), abs(whole)) WHERE maker > 3;
CREATE INDEX parts_alone ON parts (maker) WHERE whole IS NULL AND maker::text <> 'it''s';
COMMENT ON INDEX parts_by_parity IS E'Two\nlines; and a \\';
COMMENT ON SEQUENCE countdown IS 'Down';
COMMENT ON COLUMN "Odd ""name"";".price IS 'After a dropped column';
COMMENT ON TABLE parts IS 'It''s a tree';
COMMENT ON COLUMN parts.whole IS 'The parent';
INSERT INTO parts (maker) VALUES (1), (2), (3);
INSERT INTO parts (maker, whole) VALUES (4, 1), (5, 1);

-- No key, so equal rows must come back twice.
CREATE TABLE samples (t text, b bytea, f float8, r real, n numeric, at timestamptz, d date,
                      i interval, u uuid, ok bool, a text[], c char(3));
INSERT INTO samples VALUES
    (E'tab\t, line\n, \\N and \\.', '\x00ff5c0a', 0.1 + 0.2::float8, 'NaN', 1.500, '2026-03-29 01:30:00.123456+00',
     '0001-01-01', '1 mon -2 days 00:00:00.5', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', true, '{"a b",NULL,"\""}', 'é'),
    ('', '', '-Infinity', 1e-30, 1e40, 'infinity', NULL, '0', NULL, false, '{}', '');
INSERT INTO samples (t) VALUES (NULL), (NULL), ('\.');
CREATE TABLE vacant (n int PRIMARY KEY);

-- The older view comes to read a newer one, through a function that reads a view too.
CREATE VIEW summary AS SELECT 0::bigint AS total;
CREATE VIEW wholes (part) AS SELECT id FROM parts WHERE whole IS NULL;
CREATE FUNCTION whole_count() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM wholes';
CREATE OR REPLACE VIEW summary AS SELECT whole_count() + count(*) AS total FROM wholes;
COMMENT ON VIEW wholes IS 'Roots';

CREATE FUNCTION made_by(p_maker int) RETURNS SETOF parts LANGUAGE sql AS 'SELECT * FROM parts WHERE maker = p_maker';
CREATE FUNCTION hues() RETURNS TABLE (colour text, degrees smallint) LANGUAGE sql AS 'SELECT * FROM colours';
CREATE FUNCTION split(n int, OUT half int, OUT rest int) LANGUAGE plpgsql AS $body$
BEGIN
    half := n / 2;  -- a 'comment' with $$ and a \
    rest := n - half;
END $body$;
CREATE PROCEDURE bump(INOUT n int) LANGUAGE plpgsql AS 'BEGIN n := n + 1; END';

-- Definitions whose text no longer says what they mean.
CREATE ROLE tenant CREATEDB;
CREATE SCHEMA "Odd one" AUTHORIZATION tenant;
GRANT USAGE ON SCHEMA "Odd one" TO PUBLIC;
ALTER DEFAULT PRIVILEGES FOR ROLE tenant IN SCHEMA "Odd one" GRANT SELECT ON TABLES TO PUBLIC;
SET ROLE tenant;
SET search_path = "Odd one";
SET TIME ZONE 'Asia/Tokyo';
CREATE TABLE moved (id serial PRIMARY KEY, old int CHECK (old > 0), at timestamptz DEFAULT '2020-01-01');
CREATE INDEX ON moved ((old + 1) DESC) INCLUDE (at) WHERE moved.old > 1;
CREATE FUNCTION pick(numeric) RETURNS text RETURN 'numeric';
SET check_function_bodies = off;
CREATE FUNCTION all_moved() RETURNS SETOF moved LANGUAGE sql AS 'SELECT * FROM "Odd one".renamed';
CREATE VIEW frozen AS SELECT *, pick(old) FROM moved NATURAL JOIN (SELECT 1 AS id, 2 AS added) s;
CREATE VIEW through AS SELECT f.old FROM all_moved() WITH ORDINALITY f;
CREATE VIEW whole AS TABLE moved;
INSERT INTO moved (old) VALUES (5);
CREATE FUNCTION pick(int) RETURNS text RETURN 'int';
ALTER TABLE moved RENAME old TO new;
ALTER TABLE moved ADD old int DEFAULT 0, ADD added int DEFAULT 0;
ALTER TABLE moved RENAME TO renamed;
COMMENT ON CONSTRAINT moved_old_check ON renamed IS 'kept';
REVOKE DELETE ON renamed FROM tenant;
RESET ALL;
RESET ROLE;

CREATE TABLE priced (
    total int GENERATED ALWAYS AS (2 * price) STORED,
    id int PRIMARY KEY,
    price int UNIQUE DEFERRABLE,
    next int REFERENCES priced DEFERRABLE INITIALLY DEFERRED
);
INSERT INTO priced (id, price, next) VALUES (1, 5, 2), (2, 6, 1);

CREATE TABLE lenient (id int PRIMARY KEY, n int UNIQUE NULLS NOT DISTINCT, tags text[]);
INSERT INTO lenient VALUES (1, -1), (2, NULL);
ALTER TABLE lenient ADD CHECK (n > 0) NOT VALID, ADD FOREIGN KEY (n) REFERENCES lenient NOT VALID;
CREATE INDEX ON lenient USING gin (tags array_ops);

-- Users' types, and extensions.
CREATE EXTENSION "uuid-ossp";
COMMENT ON EXTENSION "uuid-ossp" IS 'For keys';
CREATE TYPE stage AS ENUM ('open', 'shut');
ALTER TYPE stage ADD VALUE 'it''s ajar' BEFORE 'shut';
CREATE TYPE leg AS (amount numeric(8, 2), stage stage, notes text[]);
CREATE DOMAIN positive AS bigint DEFAULT 1 NOT NULL CHECK (VALUE > 0);
COMMENT ON TYPE leg IS 'One side';
ALTER TYPE leg OWNER TO tenant;
CREATE TABLE typed (
    stage stage PRIMARY KEY DEFAULT 'open', id uuid DEFAULT uuid_generate_v4(), legs leg[] DEFAULT '{"(1,open,)"}',
    n positive, body jsonb, raw json, at time(2), zoned timetz, host inet, net cidr, grid int[][], flags bit(3),
    CHECK (stage <> 'shut'::stage OR n > 1)
);
INSERT INTO typed VALUES ('it''s ajar', DEFAULT, ARRAY[(1.5, 'shut', ARRAY[E'a"\t\\'])::leg, NULL], 5,
    '{"b": "\n", "a": 1.50}', E'{"b" :\n 1}', '1:02:03.456', '4:05+05:30', '::1/64', '10/8', '{{1},{2}}', B'101');
INSERT INTO typed DEFAULT VALUES;
CREATE FUNCTION first_leg(t typed, VARIADIC ns int[]) RETURNS leg LANGUAGE sql AS 'SELECT (t.legs[ns[1]]).*';
ALTER TYPE stage RENAME VALUE 'open' TO 'wide';
ALTER TYPE stage RENAME TO "Stage";

CREATE TABLE counted (id int PRIMARY KEY, writes int NOT NULL DEFAULT 0);
CREATE FUNCTION count_write() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN NEW.writes := NEW.writes + TG_ARGV[0]::int; RETURN NEW; END $$;
CREATE TRIGGER one BEFORE INSERT OR UPDATE OF id ON counted FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION count_write(1);
CREATE TRIGGER ten BEFORE UPDATE ON counted FOR EACH ROW EXECUTE FUNCTION count_write(10);
ALTER TABLE counted DISABLE TRIGGER ten;
COMMENT ON TRIGGER one ON counted IS 'counts';
CREATE VIEW low AS SELECT * FROM counted WHERE id < 10 WITH CHECK OPTION;
INSERT INTO low VALUES (0), (1);
CREATE TABLE split (k int, at timestamptz, n int CHECK (n > 0) REFERENCES lenient, PRIMARY KEY (k, at)) PARTITION BY LIST (k);
CREATE TABLE split_one PARTITION OF split FOR VALUES IN (1, -1) PARTITION BY RANGE (at);
CREATE TABLE split_early PARTITION OF split_one FOR VALUES FROM (MINVALUE) TO ('2020-01-01');
CREATE TABLE split_rest PARTITION OF split DEFAULT;
CREATE INDEX ON split (n);
INSERT INTO split VALUES (1, '2019-01-01', 1), (2, '2021-01-01', 2);

CREATE FUNCTION doubled(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n * 2';
CREATE TABLE guarded (n int PRIMARY KEY, twice int GENERATED ALWAYS AS (doubled(n)) STORED);
CREATE UNIQUE INDEX ON guarded (doubled(abs(n)));
ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
INSERT INTO guarded VALUES (1), (2);
CREATE ROLE lodger CONNECTION LIMIT 3;
CREATE ROLE inspector BYPASSRLS;
CREATE TABLE rooms (n int PRIMARY KEY, lodger text);
CREATE TABLE lets (n int PRIMARY KEY);
INSERT INTO rooms VALUES (1, 'lodger'), (2, 'lodger'), (3, 'other');
INSERT INTO lets VALUES (1), (3);
CREATE POLICY own ON rooms FOR SELECT TO lodger, inspector USING (lodger = current_user);
CREATE POLICY leased ON rooms AS RESTRICTIVE USING (EXISTS (SELECT FROM lets WHERE lets.n > 0 AND n = rooms.n))
    WITH CHECK (doubled(n) < 9);
COMMENT ON POLICY own ON rooms IS 'By name';
ALTER TABLE rooms ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
ALTER TABLE rooms RENAME TO flats;
ALTER TABLE lets RENAME TO leases;
CREATE VIEW own_flats WITH (security_barrier, security_invoker) AS TABLE flats;
GRANT SELECT ON flats, own_flats, leases TO lodger;
GRANT SELECT (n), UPDATE (lodger) ON flats, own_flats TO inspector;
CREATE VIEW outer_sum AS SELECT 0::bigint AS total;
CREATE MATERIALIZED VIEW outermost AS TABLE outer_sum;
CREATE MATERIALIZED VIEW "Sum" (total) AS SELECT sum(twice) FROM guarded;
CREATE OR REPLACE VIEW outer_sum AS TABLE "Sum";
REFRESH MATERIALIZED VIEW outermost;
CREATE MATERIALIZED VIEW unfilled AS SELECT 1 AS one WITH NO DATA;
CREATE UNIQUE INDEX ON "Sum" (total);
COMMENT ON MATERIALIZED VIEW "Sum" IS 'kept';
ALTER MATERIALIZED VIEW unfilled OWNER TO tenant;
CREATE CAST (varchar AS "Stage") WITH INOUT AS ASSIGNMENT;
CREATE TABLE visits (id int PRIMARY KEY, at timestamptz) WITH (ttl_expiration_expression = $$at + '1 day'$$);
ALTER TABLE visits RENAME at TO "When";
CREATE FUNCTION earlier(anyelement, anyelement) RETURNS anyelement STRICT LANGUAGE sql AS 'SELECT $1';
CREATE AGGREGATE earliest(anyelement) (SFUNC = earlier, STYPE = anyelement);
CREATE AGGREGATE merged(jsonb) (SFUNC = jsonb_concat, STYPE = jsonb, INITCOND = '[0]', FINALFUNC = jsonb_pretty);
CREATE FUNCTION summary() RETURNS text BEGIN ATOMIC SELECT merged(to_jsonb(n) ORDER BY n) || earliest(n ORDER BY n) FROM guarded; END;
CREATE EXTENSION citext;
CREATE TABLE stays (guest citext PRIMARY KEY, room int, during tstzrange, path jsonpath DEFAULT '$.a',
    EXCLUDE USING gist (room WITH =, during WITH &&) WHERE (room > 0));
INSERT INTO stays VALUES ('Ann', 1, '[2024-01-01,)');
CREATE TYPE noted AS (gone int, kept int);
COMMENT ON COLUMN noted.kept IS 'stays';
ALTER TYPE noted DROP ATTRIBUTE gone;

-- Definitions that are awkward to print, or to put in order.
CREATE SCHEMA awkward;
CREATE EXTENSION IF NOT EXISTS citext;
CREATE DOMAIN awkward.email AS citext;
CREATE TABLE awkward.people (id int PRIMARY KEY, email awkward.email);
INSERT INTO awkward.people VALUES (1, 'A@b');
CREATE VIEW awkward.spread AS SELECT (p).*, 5 AS five FROM awkward.people p;
ALTER TABLE awkward.people ADD age int;
CREATE FUNCTION awkward.same(anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION awkward.same(int, int) RETURNS int RETURN $1;
CREATE AGGREGATE awkward."first()"(int) (SFUNC = awkward.same, STYPE = int);
CREATE VIEW awkward.circle AS SELECT awkward.same(1) AS x;
CREATE FUNCTION awkward.around() RETURNS int BEGIN ATOMIC SELECT x FROM awkward.circle; END;
CREATE OR REPLACE VIEW awkward.circle AS SELECT awkward.same(1) AS x, CASE WHEN false THEN awkward.around() END AS y;
CREATE MATERIALIZED VIEW awkward.bare AS SELECT FROM awkward.people;
CREATE FUNCTION awkward.later() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM awkward.second; END';
CREATE MATERIALIZED VIEW awkward.first AS SELECT awkward.later() WITH NO DATA;
CREATE MATERIALIZED VIEW awkward.second AS SELECT 1;
REFRESH MATERIALIZED VIEW awkward.first;
CREATE TABLE awkward.notes (k int, at timestamptz, FOREIGN KEY (k, at) REFERENCES public.split MATCH FULL ON DELETE SET NULL (at));
INSERT INTO awkward.notes SELECT k, at FROM public.split;
CREATE VIEW awkward.own WITH (security_invoker, check_option = local) AS SELECT id FROM awkward.people;
CREATE ROLE passing VALID UNTIL '2030-01-01';
CREATE TABLE awkward.constant (one int GENERATED ALWAYS AS (1) STORED);
INSERT INTO awkward.constant DEFAULT VALUES;
CREATE TABLE public.wandering (n int);
CREATE VIEW awkward.whole AS SELECT public.wandering.* IS NULL AS none, 'a'::citext = 'A' AS same FROM public.wandering;
ALTER TABLE public.wandering SET SCHEMA awkward;
