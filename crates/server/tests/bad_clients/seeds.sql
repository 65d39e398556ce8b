-- The schema, then statements to be mangled, with a space between any two tokens.
CREATE TABLE a (id int PRIMARY KEY, n numeric(8, 2) CHECK (n >= 0), s text UNIQUE, at timestamptz);
CREATE TABLE b (id bigserial, a int REFERENCES a ON DELETE CASCADE, f float8, d date DEFAULT now());
CREATE TABLE r (k int, v varchar(3), PRIMARY KEY (k, v));
SELECT create_reference_table('r');
CREATE VIEW v AS SELECT id, s FROM a;
CREATE FUNCTION f(x int, OUT y int, OUT z text) LANGUAGE plpgsql AS 'BEGIN SELECT id, s INTO y, z FROM a WHERE id = x; END';
CREATE ROLE gate;
INSERT INTO a VALUES (1, 1.5, 'one', now()), (2, NULL, NULL, NULL), (3, 999999.99, '', '2030-01-01');
INSERT INTO b (a, f) VALUES (1, 0.5), (1, 'NaN'), (NULL, NULL);
INSERT INTO r VALUES (1, 'x')


SELECT NULL , '' , 0 , -1 , 2147483647 , -9223372036854775808 , 1e308 , 1e-400 , 'é' , true , $1 , '\x00' , DEFAULT
SELECT a . * , count ( * ) FILTER ( WHERE f > 0 ) FROM a LEFT JOIN b ON a . id = b . a GROUP BY 1 HAVING sum ( f ) IS NULL
SELECT DISTINCT s , n / 3 , id % 2 FROM a WHERE id BETWEEN 1 AND 3 OR s LIKE 'o%' ORDER BY 2 DESC NULLS LAST LIMIT 2 OFFSET 1
SELECT id FROM a WHERE id IN ( SELECT a FROM b ) AND NOT EXISTS ( SELECT FROM r WHERE k = id ) UNION ALL SELECT k FROM r
WITH w ( x ) AS ( VALUES ( 1 ) , ( 2 ) ) SELECT ( SELECT max ( n ) FROM a WHERE id = x ) FROM w , generate_series ( 1 , x ) g
SELECT CASE id WHEN 1 THEN coalesce ( s , 'x' ) ELSE substring ( s FROM 2 FOR 1 ) END , CAST ( n AS smallint ) FROM a FOR UPDATE
SELECT date_trunc ( 'day' , at ) + interval '1 month' * id , extract ( epoch FROM at ) , round ( n , -2 ) , at :: date - 1 FROM a
SELECT string_agg ( DISTINCT s , ',' ) , avg ( n ) , array_agg ( id ORDER BY s ) , min ( at ) FROM a JOIN v USING ( id , s )
SELECT ARRAY [ 1 , id ] , ( ARRAY [ s ] ) [ 1 ] , id = ANY ( '{1,2}' ) , ( id , s ) > ( 1 , 'a' ) , unnest ( ARRAY [ n ] ) FROM a
SELECT y , z , lpad ( z , 5 ) || to_char ( now ( ) , 'YYYY' ) , nextval ( 'b_id_seq' ) FROM f ( 1 ) WHERE z ~ '^o'
SELECT relname , format_type ( atttypid , atttypmod ) , attrelid :: regclass FROM pg_class c JOIN pg_attribute ON attrelid = c . oid
SELECT pg_get_indexdef ( indexrelid , 1 , true ) , pg_get_constraintdef ( 16386 ) , row_number ( ) OVER ( ORDER BY indkey ) FROM pg_index
INSERT INTO a ( id , n , s ) VALUES ( 1 , 2 , 'x' ) , ( 4 , DEFAULT , NULL ) ON CONFLICT ( id ) DO UPDATE SET n = a . n + excluded . n RETURNING *
INSERT INTO b ( a , f ) SELECT id , n FROM a ON CONFLICT DO NOTHING
UPDATE a SET n = n - 1 WHERE id = 1 AND n >= 1
UPDATE a SET id = a . id + 10 , ( s , at ) = ( 'y' , NULL ) FROM r WHERE a . id = k + 1 RETURNING s
DELETE FROM a USING r WHERE id = k RETURNING id
CREATE TABLE IF NOT EXISTS c ( x int GENERATED ALWAYS AS IDENTITY , y char ( 2 ) NOT NULL DEFAULT 'z' , UNIQUE ( y , x ) , FOREIGN KEY ( x ) REFERENCES a ( id ) )
CREATE UNIQUE INDEX i ON b ( a , d , id ) ; SELECT * FROM b WHERE a = 1 AND d < '2030-01-01'
ALTER TABLE a ADD COLUMN u uuid DEFAULT gen_random_uuid ( ) , DROP COLUMN n CASCADE , ADD CHECK ( id > 0 ) ; SELECT * FROM a
ALTER TABLE b ADD PRIMARY KEY ( id ) ; SELECT create_distributed_table ( 'b' , 'id' ) ; TRUNCATE b RESTART IDENTITY
CREATE SEQUENCE q INCREMENT -1 MINVALUE 1 MAXVALUE 3 CYCLE ; SELECT setval ( 'q' , 2 ) , currval ( 'q' ) ; DROP TABLE a , r CASCADE
DO $$ DECLARE x int := 1 ; w record ; BEGIN FOR w IN SELECT * FROM a LOOP x := x + w . id ; EXIT WHEN x > 3 ; END LOOP ; RAISE NOTICE '%' , x ; END $$
DO $$ DECLARE x numeric ( 4 , 1 ) ; BEGIN UPDATE a SET n = -1 RETURNING n INTO STRICT x ; EXCEPTION WHEN check_violation THEN GET DIAGNOSTICS x = ROW_COUNT ; END $$
CREATE FUNCTION g ( p int DEFAULT 1 ) RETURNS SETOF a LANGUAGE plpgsql AS $$ BEGIN IF p > 0 THEN RETURN QUERY SELECT * FROM g ( p - 1 ) ; END IF ; END $$ ; SELECT * FROM g ( )
CREATE PROCEDURE p ( INOUT x int ) SECURITY DEFINER LANGUAGE sql AS $$ SELECT x + 1 $$ ; CALL p ( x => 1 )
GRANT SELECT , UPDATE ON a TO gate ; REVOKE ALL ON FUNCTION f ( int ) FROM PUBLIC ; ALTER ROLE gate LOGIN ; DROP ROLE gate
EXPLAIN SELECT * FROM a , b WHERE a . id = b . a AND s = 'one'
SAVEPOINT x ; SET LOCAL TIME ZONE -8 ; SHOW ALL ; ROLLBACK TO x
