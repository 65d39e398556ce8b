-- What releases can store from cluster version 4 on.
CREATE TABLE jobs (id serial PRIMARY KEY, due date, is_done bool, worker int, tags text[], extra jsonb);
CREATE INDEX open_jobs ON jobs (worker) WHERE NOT is_done;
CREATE INDEX jobs_by_day ON jobs (due);
CREATE INDEX jobs_everywhere ON jobs (is_done, worker) WITH (placement = global);
CREATE INDEX ON jobs USING gin (tags);
CREATE INDEX ON jobs USING gin (extra);
INSERT INTO jobs (due, is_done, worker, tags, extra)
    SELECT date '2024-01-01' + n, n % 2 = 0, n % 5, ARRAY['tag' || n % 7], jsonb_build_object('n', n) FROM generate_series(1, 40) n;
?SELECT count(*) FROM jobs WHERE worker = 1 AND NOT is_done -- 4
?SELECT count(*) FROM jobs WHERE is_done = true AND worker = 1 -- 4
?SELECT worker FROM jobs WHERE due = '2024-01-08' -- 2
?SELECT count(*) FROM jobs WHERE tags @> '{tag3}' -- 6
?SELECT worker FROM jobs WHERE extra @> '{"n": 9}' -- 4
?UPDATE jobs SET is_done = false, tags = '{tag3}' WHERE due = '2024-01-07'; SELECT count(*) FROM jobs WHERE worker = 1 AND NOT is_done -- 5
?INSERT INTO jobs DEFAULT VALUES RETURNING id > 40 -- t

CREATE ROLE watcher;
GRANT pg_monitor, pg_signal_backend TO watcher;
ALTER ROLE watcher SET log_lock_waits = on;
CREATE FUNCTION day_first(day text) RETURNS date LANGUAGE sql SET DateStyle = 'ISO, DMY' AS 'SELECT day::date';
?SELECT pg_has_role('watcher', 'pg_monitor', 'member') AND pg_has_role('watcher', 'pg_signal_backend', 'member') -- t
?SELECT rolconfig FROM pg_roles WHERE rolname = 'watcher' -- {log_lock_waits=on}
?SELECT day_first('01/02/2025') -- 2025-02-01

CREATE TABLE held (id int PRIMARY KEY, until timestamptz);
SELECT shardline_pause_expiry('held');
ALTER TABLE held SET (ttl_expiration_expression = 'until');
INSERT INTO held VALUES (1, '2000-01-01 00:00+00');
?SELECT id FROM held -- 1

\connect shop
CREATE TABLE sales (id int PRIMARY KEY);
CREATE PUBLICATION unordered FOR TABLE sales WITH (real_time_order = false);
SELECT pg_logical_emit_message(true, 'heartbeat', 'kept');
