-- In these forms a repeated parameter gets its type from another use than in PostgreSQL.
-- case form-1
CREATE TABLE t (id int PRIMARY KEY, n numeric)
PREPARE p AS SELECT DISTINCT ON (sum(n) + $1) 1 FROM t GROUP BY id + $1
EXECUTE p('1.0')
-- case form-2
CREATE TABLE t (id int PRIMARY KEY, n numeric)
PREPARE p AS SELECT sum(n ORDER BY id + $1) FILTER (WHERE n = $1) FROM t
EXECUTE p('1.0')
-- case form-3
CREATE TABLE t (id int PRIMARY KEY, n numeric)
PREPARE p AS SELECT percentile_disc($1::numeric) WITHIN GROUP (ORDER BY id + $1) FROM t
EXECUTE p('1.0')
-- case form-4
CREATE TABLE t (id int PRIMARY KEY, n numeric)
PREPARE p AS SELECT sum($1::numeric) OVER (ORDER BY id + $1) FROM t
EXECUTE p('1.0')
-- case form-5
CREATE TABLE t (id int PRIMARY KEY, n numeric)
PREPARE p AS SELECT sum(n) OVER w, $1::numeric FROM t WINDOW w AS (ORDER BY id + $1)
EXECUTE p('1.0')
-- case form-6
CREATE TABLE t (id int PRIMARY KEY, n numeric)
PREPARE p AS SELECT sum(n) OVER (PARTITION BY id + $1 ORDER BY n + $1) FROM t
EXECUTE p('1.0')
-- case form-7
CREATE TABLE t (id int PRIMARY KEY, n numeric)
PREPARE p AS SELECT ($1::numeric, 1) = (SELECT $1::int, 1)
EXECUTE p('1.0')
-- case form-8
CREATE TABLE t (id int PRIMARY KEY, n numeric)
PREPARE p AS SELECT FROM t WHERE n BETWEEN $1 AND $1::int
EXECUTE p('1.0')
-- case form-9
CREATE TABLE t (id int PRIMARY KEY, n numeric)
PREPARE p AS SELECT CASE WHEN n > 0 THEN $1::numeric ELSE $1::int END FROM t
EXECUTE p('1.0')
-- case form-10
CREATE TABLE t (id int PRIMARY KEY, n numeric)
PREPARE p AS SELECT CASE n WHEN $1 THEN $1::int END FROM t
EXECUTE p('1.0')
