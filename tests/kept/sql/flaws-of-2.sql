-- What release 0.2 could store and later releases cannot. Each `== name` begins a cluster of one
-- node, and each `@ version` starts it again with that version's release, without finalizing it.
-- `half-finalized` is a `cluster finalize` that was interrupted before it rebuilt anything. Such a
-- cluster is not rebuilt as it opens, so a test can use its tables as they were left.

-- For 'abc01234xyz' release 0.2 gave '01234', and later releases give '0'.
\set digits '(regexp_match(code, ''(.*?)(\\d+)(.*)''))[2]'
\set generated 'GENERATED ALWAYS AS (' :digits ') STORED'

== misread-view
CREATE SCHEMA live; CREATE TABLE live.fares (id int); INSERT INTO live.fares VALUES (1), (2);
CREATE TABLE fares (id int); INSERT INTO fares VALUES (2);
CREATE VIEW plain AS SELECT live.fares.id FROM live.fares WHERE id IN (SELECT public.fares.id FROM fares);
CREATE VIEW misread AS SELECT id FROM live.fares WHERE EXISTS (SELECT FROM fares WHERE id = live.fares.id);

== views
CREATE TABLE stops (id int PRIMARY KEY, name varchar(3)); INSERT INTO stops VALUES (1, 'a'), (2, 'b');
CREATE VIEW routes AS WITH RECURSIVE r (n, path) AS (
    SELECT id, ARRAY[name] FROM stops WHERE id = 1
    UNION ALL SELECT id, path || name FROM r JOIN stops ON id = n + 1) TABLE r;
CREATE VIEW long AS WITH RECURSIVE r (s) AS (SELECT name FROM stops UNION SELECT (s || 'x')::varchar FROM r) TABLE r;
CREATE TABLE t (id int); CREATE TYPE stamp AS (at timestamptz);
CREATE VIEW named AS SELECT 't'::regclass AS name UNION SELECT 't';
CREATE VIEW parted AS SELECT (ROW('2030-01'
'-01')::stamp).at;

== rebuilt
CREATE TABLE t (id int PRIMARY KEY, code text, digits text :generated); CREATE UNIQUE INDEX ON t ((:digits));
INSERT INTO t VALUES (1, 'abc01234xyz');

== indexes
CREATE TABLE t (id int PRIMARY KEY, code text); INSERT INTO t VALUES (1, 'abc01234xyz');
CREATE INDEX whole ON t ((:digits)); CREATE INDEX partial ON t (upper(code)) WHERE :digits = '0';
CREATE INDEX unaffected ON t (substring(code, 1, 3));

CREATE TABLE ordinary (id int, code text, data jsonb);
CREATE INDEX ON ordinary (regexp_replace(code, '\D', '', 'g'));
CREATE INDEX ON ordinary (substring(code FROM '@(.*)$'));
CREATE INDEX ON ordinary ((code ~ '^(GB|IE)[0-9]{2}'));
CREATE INDEX ON ordinary (jsonb_path_query_first(data, '$.id'));
CREATE INDEX ON ordinary ((~id));

CREATE TABLE tied (id int PRIMARY KEY, a numeric, b numeric); INSERT INTO tied VALUES (1, 0.00, 0);
CREATE UNIQUE INDEX ON tied ((greatest(a, 0)::text));
CREATE TABLE pair (a int, b int); CREATE UNIQUE INDEX ON pair (greatest(a, b), least(a, b));

CREATE TABLE everywhere (id int PRIMARY KEY, code text); CREATE UNIQUE INDEX ON everywhere ((:digits));
SELECT create_reference_table('everywhere');
@ 3 half-finalized

== unique-indexes
CREATE TABLE few (id int PRIMARY KEY, code text); CREATE UNIQUE INDEX ON few ((:digits));
CREATE TABLE many (LIKE few INCLUDING ALL);
CREATE TABLE generated (id int, code text, digits text :generated PRIMARY KEY);
CREATE TABLE excluding (id int, code text, EXCLUDE ((:digits) WITH =));
INSERT INTO few VALUES (1, 'abc01234xyz');
INSERT INTO many TABLE few; INSERT INTO generated TABLE few; INSERT INTO excluding TABLE few;
INSERT INTO many SELECT -i FROM generate_series(1, 11000) i;
@ 3 half-finalized

== misplaced-rows
CREATE TABLE t (id int, code text) PARTITION BY LIST ((:digits));
CREATE TABLE zero PARTITION OF t FOR VALUES IN ('0'); CREATE TABLE rest PARTITION OF t DEFAULT;
INSERT INTO t SELECT generate_series(1, 3), 'abc01234xyz';

== misplaced-keys
CREATE TABLE t (id int, code text) PARTITION BY LIST ((:digits));
CREATE TABLE zero PARTITION OF t (PRIMARY KEY (id)) FOR VALUES IN ('0');
CREATE TABLE rest PARTITION OF t (PRIMARY KEY (id)) DEFAULT;
INSERT INTO t SELECT generate_series(1, 3), 'abc01234xyz';

== checked-value
CREATE FUNCTION digits(code text) RETURNS text IMMUTABLE RETURN :digits;
CREATE TABLE t (code text, digits text GENERATED ALWAYS AS (digits(code)) STORED CHECK (digits <> '0'));
INSERT INTO t VALUES ('abc01234xyz');

== constrained-values
CREATE TABLE known (digits text PRIMARY KEY); INSERT INTO known VALUES ('01234');
CREATE TABLE parent (code text, digits text :generated PRIMARY KEY); INSERT INTO parent VALUES ('abc01234xyz');
CREATE TABLE user_of_parent (digits text REFERENCES parent); INSERT INTO user_of_parent TABLE known;
CREATE TABLE child (code text, digits text :generated REFERENCES known); INSERT INTO child VALUES ('abc01234xyz');
CREATE TABLE checked (code text, digits text :generated CHECK (digits <> '0')); INSERT INTO checked VALUES ('abc01234xyz');
CREATE DOMAIN nonzero AS text CHECK (VALUE <> '0');
CREATE TABLE typed (code text, digits nonzero :generated); INSERT INTO typed VALUES ('abc01234xyz');

== stale-entries
CREATE TABLE plain (id int, zone int, code text) PARTITION BY RANGE (id);
CREATE TABLE uniq (LIKE plain) PARTITION BY RANGE (id);
CREATE TABLE keyed (LIKE plain, digits text :generated, PRIMARY KEY (id, digits)) PARTITION BY RANGE (id);
CREATE INDEX ON plain (zone, (:digits)); CREATE UNIQUE INDEX ON uniq (zone, id, (:digits));
CREATE TABLE plain_rest PARTITION OF plain DEFAULT; INSERT INTO plain SELECT generate_series(1, 4), 1, 'abc01234xyz';
CREATE TABLE uniq_rest PARTITION OF uniq DEFAULT; INSERT INTO uniq TABLE plain;
CREATE TABLE keyed_rest PARTITION OF keyed DEFAULT; INSERT INTO keyed TABLE plain;
@ 3 half-finalized

== left-entries
CREATE TABLE t (id int PRIMARY KEY, zone int, code text, digits text :generated) PARTITION BY RANGE (id);
CREATE TABLE rest PARTITION OF t DEFAULT;
CREATE UNIQUE INDEX by_zone ON rest (zone, (:digits)); CREATE INDEX ON t (code, upper(digits));
@ 3
INSERT INTO t SELECT id, id, 'abc01234xyz' FROM generate_series(1, 3) id;
@ 2
UPDATE t SET zone = 4, code = '7' WHERE id = 1; DELETE FROM t WHERE id = 2;
@ 3 half-finalized

== left-parents
CREATE TABLE t (id int PRIMARY KEY, zone int, code text, digits text :generated, UNIQUE (id, zone, digits)) PARTITION BY RANGE (id);
CREATE TABLE rest PARTITION OF t DEFAULT;
CREATE TABLE of_root (id int, zone int, digits text, FOREIGN KEY (id, zone, digits) REFERENCES t (id, zone, digits));
CREATE TABLE of_leaf (LIKE of_root, FOREIGN KEY (id, zone, digits) REFERENCES rest (id, zone, digits));
@ 3
INSERT INTO t SELECT generate_series(1, 3), 1, 'abc01234xyz';
@ 2
UPDATE t SET zone = 2 WHERE id = 1; DELETE FROM t WHERE id = 2;
@ 3 half-finalized

== left-distant-parents
CREATE TABLE t (id int PRIMARY KEY, code text, digits text :generated, UNIQUE (id, digits)) PARTITION BY RANGE (id);
CREATE TABLE rest PARTITION OF t DEFAULT;
CREATE TABLE near (id int PRIMARY KEY, digits text, FOREIGN KEY (id, digits) REFERENCES rest (id, digits));
CREATE TABLE late (id int, digits text, FOREIGN KEY (id, digits) REFERENCES t (id, digits) INITIALLY DEFERRED);
INSERT INTO near SELECT generate_series(1, 16);
@ 3
INSERT INTO t SELECT generate_series(1, 16), 'abc01234xyz';
@ 2
DELETE FROM t;
@ 3 half-finalized

== left-keys
CREATE TABLE t (id int PRIMARY KEY, zone int, code text) PARTITION BY RANGE (id);
CREATE TABLE rest PARTITION OF t DEFAULT; CREATE UNIQUE INDEX ON rest (zone, (:digits));
CREATE TABLE late (id int PRIMARY KEY, code text, digits text :generated) PARTITION BY RANGE (id);
CREATE TABLE later PARTITION OF late DEFAULT; ALTER TABLE later ADD UNIQUE (digits) DEFERRABLE;
@ 3
INSERT INTO late VALUES (1, 'abc01234xyz');
INSERT INTO t SELECT i, i, 'abc01234xyz' FROM generate_series(1, 4) i;
@ 2
DELETE FROM t WHERE id < 4; UPDATE t SET zone = 9, code = '5'; DELETE FROM late;
@ 3 half-finalized

== left-reference-keys
CREATE TABLE t (id int PRIMARY KEY, zone int, code text) PARTITION BY RANGE (id);
CREATE TABLE rest PARTITION OF t DEFAULT; CREATE UNIQUE INDEX ON rest (zone, (:digits));
SELECT create_reference_table('rest');
@ 3
INSERT INTO t SELECT i, i, 'abc01234xyz' FROM generate_series(1, 2) i;
@ 2
DELETE FROM t;
@ 3 half-finalized

== shared-key
CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (1);
CREATE TABLE rides (rider int REFERENCES riders, n int) PARTITION BY LIST (n);
CREATE TABLE part PARTITION OF rides DEFAULT PARTITION BY LIST (rider);
CREATE TABLE leaf PARTITION OF part DEFAULT; INSERT INTO rides VALUES (1, 1);
ALTER TABLE rides ADD CONSTRAINT again FOREIGN KEY (rider) REFERENCES riders;
@ 3 half-finalized

== lost-keys
CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (1);
CREATE TABLE dropped (rider int REFERENCES riders, n int) PARTITION BY LIST (n);
CREATE TABLE dropped_part PARTITION OF dropped DEFAULT PARTITION BY LIST (rider);
CREATE TABLE dropped_leaf PARTITION OF dropped_part DEFAULT; INSERT INTO dropped VALUES (1, 1);
ALTER TABLE dropped ADD CONSTRAINT again FOREIGN KEY (rider) REFERENCES riders;
CREATE TABLE orphaned (rider int REFERENCES riders, n int) PARTITION BY LIST (n);
CREATE TABLE orphaned_part PARTITION OF orphaned DEFAULT PARTITION BY LIST (rider);
CREATE TABLE orphaned_leaf PARTITION OF orphaned_part DEFAULT; INSERT INTO orphaned VALUES (1, 1);
ALTER TABLE orphaned ADD CONSTRAINT again FOREIGN KEY (rider) REFERENCES riders;
CREATE TABLE both_ (rider int REFERENCES riders, n int) PARTITION BY LIST (n);
CREATE TABLE both__part PARTITION OF both_ DEFAULT PARTITION BY LIST (rider);
CREATE TABLE both__leaf PARTITION OF both__part DEFAULT; INSERT INTO both_ VALUES (1, 1);
ALTER TABLE both_ ADD CONSTRAINT again FOREIGN KEY (rider) REFERENCES riders;
ALTER TABLE dropped DROP CONSTRAINT again; ALTER TABLE orphaned DROP CONSTRAINT again;
INSERT INTO orphaned VALUES (8, 1);

== disabled-key
CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (1);
CREATE TABLE rides (rider int REFERENCES riders, n int) PARTITION BY LIST (n);
CREATE TABLE rest PARTITION OF rides DEFAULT; INSERT INTO rides VALUES (1, 1);
ALTER TABLE rides ADD FOREIGN KEY (rider) REFERENCES riders;
ALTER TABLE riders DISABLE TRIGGER ALL;

== partitioned-tables
CREATE TABLE model (room int, days int4range, EXCLUDE USING gist (days WITH &&));
CREATE TABLE stays (LIKE model INCLUDING ALL) PARTITION BY LIST (room);
CREATE TABLE first_room PARTITION OF stays FOR VALUES IN (1); INSERT INTO stays VALUES (1, '[1,5)');
CREATE TABLE notes (about regclass) PARTITION BY HASH ((about::int8));
CREATE TABLE all_notes PARTITION OF notes FOR VALUES WITH (MODULUS 1, REMAINDER 0); INSERT INTO notes VALUES ('model');

== triggers
CREATE TABLE calls (way text);
CREATE FUNCTION note(way text) RETURNS bool LANGUAGE sql AS 'INSERT INTO calls VALUES (way) RETURNING false';
CREATE FUNCTION is_wanted() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) >= 0 FROM calls); END';
CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM note(TG_ARGV[0]); RETURN OLD; END';
-- These expire already.
CREATE TABLE t0 (at date) WITH (ttl_expiration_expression = 'at');
CREATE TRIGGER it AFTER DELETE ON t0 FOR EACH ROW WHEN (note('unknown')) EXECUTE FUNCTION take();
CREATE TABLE t1 (at date) WITH (ttl_expiration_expression = 'at');
CREATE TRIGGER it AFTER DELETE ON t1 FOR EACH ROW WHEN (is_wanted()) EXECUTE FUNCTION take('reading');
CREATE TABLE t2 (at date) WITH (ttl_expiration_expression = 'at');
CREATE TRIGGER it AFTER DELETE ON t2 FOR EACH ROW EXECUTE FUNCTION take('audit');
-- These do not. A delete from any but the last fires the trigger of a role that has lost its right.
CREATE TABLE parent (id int PRIMARY KEY, at date);
CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE, at date) PARTITION BY LIST (id);
CREATE TABLE leaf PARTITION OF child DEFAULT;
CREATE ROLE app; GRANT TRIGGER ON child, leaf TO app; SET ROLE app;
CREATE TRIGGER planted AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION take('planted');
RESET ROLE; REVOKE TRIGGER ON child, leaf FROM app;
CREATE FUNCTION clear() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM parent; RETURN OLD; END';
CREATE TABLE distant (at date); CREATE TRIGGER it AFTER DELETE ON distant FOR EACH ROW EXECUTE FUNCTION clear();
CREATE TABLE harmless (at date);
CREATE TRIGGER it AFTER DELETE ON harmless FOR EACH ROW WHEN (OLD.at IS NOT NULL) EXECUTE FUNCTION take();
