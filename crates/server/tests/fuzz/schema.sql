CREATE TABLE t (
    id int PRIMARY KEY, n numeric(8, 2) CHECK (n > -1000), s text UNIQUE, a int[], d timestamptz, b bool DEFAULT true
);
CREATE INDEX ON t (a, d);
CREATE TABLE child (id int REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE, s text, PRIMARY KEY (id, s));
CREATE TABLE keyed (a int[], s text, n numeric, w text[] DEFAULT '{}', PRIMARY KEY (a, s, n, w));
CREATE VIEW v AS SELECT * FROM t WHERE id < 5;
CREATE FUNCTION f(x int, y text DEFAULT 'y') RETURNS int LANGUAGE plpgsql AS
    $$ BEGIN RETURN (SELECT count(*) FROM child WHERE id = x OR s = y); END $$;
CREATE FUNCTION rows_of(x int) RETURNS SETOF t LANGUAGE sql AS 'SELECT * FROM t WHERE id <= x';
INSERT INTO t SELECT i, i * 1.5, 's' || i, ARRAY[i, NULL], '2020-01-01' FROM generate_series(1, 6) i;
INSERT INTO t (id, a) VALUES (0, '{}');
INSERT INTO child VALUES (1, 'a'), (1, ''), (2, 'a');
INSERT INTO keyed VALUES ('{1}', 'a', 1), ('{}', '', 'NaN');
SET statement_timeout = '500ms';
