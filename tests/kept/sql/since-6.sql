-- What releases can store from cluster version 6 on.

-- A policy of each kind and for each command, which bind the owner too.
CREATE ROLE keeper;
CREATE ROLE lyon;
CREATE ROLE inspector BYPASSRLS;
CREATE TABLE passes (id int PRIMARY KEY, city name NOT NULL, fare int, secret text);
INSERT INTO passes VALUES (1, 'lyon', 10, 'a'), (2, 'lyon', -5, 'b'), (3, 'oslo', 30, 'c'), (4, 'keeper', 40, 'd'), (5, 'lyon', 0, 'e');
GRANT ALL ON passes TO lyon, inspector;
ALTER TABLE passes OWNER TO keeper, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own ON passes USING (city = current_user);
CREATE POLICY unspent ON passes AS RESTRICTIVE FOR SELECT TO lyon USING (fare >= 0);
CREATE POLICY cheap ON passes AS RESTRICTIVE FOR INSERT TO lyon, keeper WITH CHECK (fare < 100);
CREATE POLICY rising ON passes AS RESTRICTIVE FOR UPDATE TO lyon USING (fare > 0) WITH CHECK (fare >= 10);
CREATE POLICY spent ON passes AS RESTRICTIVE FOR DELETE TO lyon USING (fare = 0);
?SET ROLE lyon; SELECT id FROM passes ORDER BY id -- 1 5
?SET ROLE keeper; SELECT id FROM passes -- 4
?SET ROLE inspector; SELECT count(*) FROM passes -- 5
?SET ROLE lyon; INSERT INTO passes VALUES (6, 'lyon', 99) RETURNING id -- 6
?SET ROLE lyon; INSERT INTO passes VALUES (6, 'oslo', 99) -- 42501
?SET ROLE lyon; INSERT INTO passes VALUES (6, 'lyon', 100) -- 42501
?SET ROLE lyon; UPDATE passes SET fare = fare + 1 RETURNING fare -- 11
?SET ROLE lyon; UPDATE passes SET fare = 9 -- 42501
?SET ROLE lyon; DELETE FROM passes RETURNING id -- 5

CREATE ROLE conductor;
GRANT SELECT (id, fare), UPDATE (fare), INSERT (id, city) ON passes TO conductor;
CREATE POLICY on_board ON passes TO conductor USING (id IN (SELECT id + 2 FROM (VALUES (1), (4)) it (id)));
?SET ROLE conductor; UPDATE passes SET fare = fare + 1 RETURNING fare -- 31
?SET ROLE conductor; INSERT INTO passes (id, city) VALUES (6, 'oslo') RETURNING id -- 6
?SET ROLE conductor; INSERT INTO passes (id, city, fare) VALUES (6, 'oslo', 1) -- 42501
?SET ROLE conductor; SELECT secret FROM passes -- 42501
?SET ROLE conductor; UPDATE passes SET secret = '' -- 42501

CREATE VIEW paid_passes WITH (security_barrier) AS SELECT id, fare FROM passes WHERE id % 5 > 0;
?SELECT reloptions FROM pg_class WHERE relname = 'paid_passes' -- {security_barrier=true}
?SELECT id FROM paid_passes WHERE 30 / fare = 1 -- 3

-- Limits and settings of roles and databases.
CREATE USER reporter CONNECTION LIMIT 1 PASSWORD 'a new secret';
ALTER ROLE reporter SET shardline.priority = low;
ALTER ROLE reporter SET shardline.failed_login_attempts = 2;
ALTER ROLE reporter SET shardline.password_lock_time = '1h';
CREATE DATABASE yard CONNECTION LIMIT 7;
ALTER DATABASE yard SET shardline.max_size = '2MB';
?SELECT rolconnlimit FROM pg_roles WHERE rolname = 'reporter' -- 1
?SELECT unnest(rolconfig) FROM pg_roles WHERE rolname = 'reporter' ORDER BY 1 -- shardline.failed_login_attempts=2 shardline.password_lock_time=1h shardline.priority=low
?SELECT datconnlimit FROM pg_database WHERE datname = 'yard' -- 7
?SELECT setconfig FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase WHERE datname = 'yard' -- {shardline.max_size=2MB}

-- Each table is named for the state of its expiry. A permission covers the changes of slots and publications before it.
\connect yard
CREATE TABLE allowed (until timestamptz PRIMARY KEY) WITH (ttl_expiration_expression = 'until');
CREATE TABLE never_allowed (until timestamptz PRIMARY KEY) WITH (ttl_expiration_expression = 'until');
CREATE TABLE no_longer_allowed (until timestamptz PRIMARY KEY) WITH (ttl_expiration_expression = 'until');
CREATE PUBLICATION lasting FOR TABLE allowed, never_allowed;
CREATE PUBLICATION changing FOR TABLE no_longer_allowed;
SELECT pg_create_logical_replication_slot('passing', 'pgoutput');
SELECT pg_drop_replication_slot('passing');
SELECT shardline_resume_expiry('allowed');
SELECT shardline_resume_expiry('no_longer_allowed');
ALTER PUBLICATION changing RENAME TO changed;
ALTER PUBLICATION changed RENAME TO changing;

CREATE TABLE parent (until timestamptz PRIMARY KEY) PARTITION BY RANGE (until);
CREATE TABLE resumed_beneath PARTITION OF parent FOR VALUES FROM (MINVALUE) TO ('2001-01-01 00:00+00');
CREATE TABLE paused_beneath PARTITION OF parent DEFAULT;
ALTER TABLE resumed_beneath SET (ttl_expiration_expression = 'until');
ALTER TABLE paused_beneath SET (ttl_expiration_expression = 'until');
SELECT shardline_pause_expiry('parent');
SELECT shardline_resume_expiry('resumed_beneath');
CREATE TABLE filler (words text);
