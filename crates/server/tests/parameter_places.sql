SELECT DISTINCT ON (sum(n) + ?) sum(id) + ? FROM t WHERE id = ? GROUP BY id + ? HAVING sum(n) > ? OFFSET ? LIMIT ?
SELECT sum(n + ? ORDER BY id + ?, n + ?) FILTER (WHERE n = ?) FROM t
SELECT percentile_disc(0.5 * ?) WITHIN GROUP (ORDER BY id + ?) FILTER (WHERE n = ?) FROM t
SELECT sum(n + ?) FILTER (WHERE id = ?) OVER (PARTITION BY id + ? ORDER BY n + ?), id + ? FROM t WHERE n = ? ORDER BY id + ? LIMIT ?
SELECT rank() OVER (ORDER BY n + ?), rank() OVER (w ORDER BY id + ?), n + ? FROM t WINDOW w AS (PARTITION BY id + ?), v AS (ORDER BY n + ?)
SELECT lag(n + ?, 1, n + ?) OVER (ORDER BY n + ? RANGE BETWEEN 1.0 + ? PRECEDING AND 1 + ? FOLLOWING) FROM t
SELECT (SELECT rank() OVER (ORDER BY id + ?, (SELECT rank() OVER (ORDER BY n + ?) WHERE id = ?)) WHERE n = ?), id + ? FROM t
SELECT rank() OVER (ORDER BY sum(n) + ?) FROM t GROUP BY id + ? HAVING count(*) > ?
SELECT (n + ?, id + ?) = (SELECT id + ?, n + ?) FROM t
SELECT (n + ?, id + ?) < ANY (SELECT id + ?, n + ?) FROM t
SELECT n + ? BETWEEN ? AND id + ?, id NOT BETWEEN n + ? AND ? FROM t
SELECT n + ? BETWEEN SYMMETRIC ? AND id + ? FROM t
SELECT ? BETWEEN id + ? AND n + ? FROM t
SELECT CASE WHEN n > ? THEN id + ? WHEN id > ? THEN n + ? ELSE id + ? END FROM t
SELECT CASE n + ? WHEN ? THEN id + ? WHEN ? THEN n + ? ELSE id + ? END FROM t
SELECT n + ? IN (1 + ?, id + ?, 1.0 + ?), id + ? NOT IN (SELECT n + ?) FROM t
SELECT coalesce(n + ?, id + ?), nullif(id + ?, n + ?), greatest(n + ?, id + ?) FROM t
SELECT (ARRAY[n + ?, id + ?])[id + ?:n + ?], a[?], ROW(n + ?, id + ?) FROM t
SELECT a[?:n + ?], a[?][n + ?] FROM t
SELECT (n + ?, id + ?) IS DISTINCT FROM (id + ?, n + ?), n + ? = ALL (ARRAY[id + ?]) FROM t
SELECT substring((n + ?)::text FROM id + ? FOR (n + ?)::int), position((id + ?)::text IN (n + ?)::text) FROM t
SELECT (n + ?)::text LIKE (id + ?)::text ESCAPE (n + ?)::text, trim((id + ?)::text FROM (n + ?)::text) FROM t
SELECT make_interval(secs => n + ?, days => id + ?), to_timestamp(n + ?) AT TIME ZONE (id + ?)::text FROM t
SELECT FROM t GROUP BY GROUPING SETS ((id + ?), ROLLUP (n + ?, id - ?)) ORDER BY sum(n) + ?
SELECT t.n + ? FROM t JOIN generate_series(1 + ?, 1.0 + ?) g ON id = ? LEFT JOIN LATERAL (SELECT n + ?) s ON n = ?
WITH a AS (SELECT 1 + ?), b AS (SELECT 1.0 + ?) SELECT 1 + ? FROM b, (VALUES (1 + ?, 1.0 + ?), (1.0 + ?, 1 + ?)) v
WITH RECURSIVE r(x) AS (SELECT 1.0 + ? UNION SELECT x + ? FROM r WHERE 1 > ?) SELECT 1 + ? FROM r
SELECT 1 + ? UNION SELECT 1.0 + ? INTERSECT SELECT 1 + ? OFFSET ? LIMIT ?
SELECT ?, n FROM t UNION SELECT id, 1 + ? FROM t EXCEPT SELECT ?, 1
SELECT n FROM t UNION ALL SELECT ? UNION ALL SELECT id + ? FROM t
INSERT INTO t (n, id) VALUES (1.0 + ?, 1 + ?), (1 + ?, 1.0 + ?) ON CONFLICT (id) DO UPDATE SET n = t.id + ? WHERE t.n = ? RETURNING id + ?
INSERT INTO t (n) VALUES (?), (1 + ?), (?)
INSERT INTO t (n, id) SELECT n + ?, id + ? FROM t WHERE id = ? RETURNING n + ?
UPDATE t SET n = id + ?, a[id + ?] = n + ? FROM (SELECT 1.0 + ?) s WHERE id = ? RETURNING n + ?
UPDATE t SET (n, id) = (SELECT n + ?, id + ? WHERE n = ?), a = ARRAY[id + ?]
WITH d AS (DELETE FROM t USING (SELECT 1 + ?) s WHERE n = ? RETURNING id + ?) SELECT 1.0 + ?
MERGE INTO t USING (SELECT 1.0 + ?) s ON id = ? WHEN NOT MATCHED AND 1.0 > ? THEN INSERT (id) VALUES (1 + ?) WHEN MATCHED AND n = ? THEN UPDATE SET n = id + ?
