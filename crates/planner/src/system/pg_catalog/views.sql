-- PostgreSQL's views over its catalog. Each has PostgreSQL's columns; those not named here are NULL.

CREATE VIEW pg_tables AS
SELECT nspname AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner,
    relhasindex AS hasindexes, relhasrules AS hasrules, relhastriggers AS hastriggers,
    relrowsecurity AS rowsecurity
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p');

CREATE VIEW pg_policies AS
SELECT nspname AS schemaname, relname AS tablename, polname AS policyname,
    CASE WHEN polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END AS permissive,
    CASE WHEN 0 = ANY (polroles) THEN ARRAY['public'::name]
        ELSE ARRAY(SELECT rolname FROM pg_roles r WHERE r.oid = ANY (polroles) ORDER BY 1) END AS roles,
    CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE'
        WHEN 'd' THEN 'DELETE' ELSE 'ALL' END AS cmd,
    pg_get_expr(polqual, polrelid) AS qual, pg_get_expr(polwithcheck, polrelid) AS with_check
FROM pg_policy JOIN pg_class c ON c.oid = polrelid JOIN pg_namespace n ON n.oid = relnamespace;

CREATE VIEW pg_views AS
SELECT nspname AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner,
    pg_get_viewdef(c.oid) AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind = 'v';

CREATE VIEW pg_matviews AS
SELECT nspname AS schemaname, relname AS matviewname, pg_get_userbyid(relowner) AS matviewowner,
    relhasindex AS hasindexes, relispopulated AS ispopulated, pg_get_viewdef(c.oid) AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind = 'm';

CREATE VIEW pg_indexes AS
SELECT nspname AS schemaname, t.relname AS tablename, i.relname AS indexname,
    pg_get_indexdef(indexrelid) AS indexdef
FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_class t ON t.oid = indrelid
    JOIN pg_namespace n ON n.oid = t.relnamespace;

CREATE VIEW pg_sequences AS
SELECT nspname AS schemaname, relname AS sequencename, pg_get_userbyid(relowner) AS sequenceowner,
    seqtypid AS data_type, seqstart AS start_value, seqmin AS min_value, seqmax AS max_value,
    seqincrement AS increment_by, seqcycle AS cycle, seqcache AS cache_size,
    CASE WHEN has_sequence_privilege(seqrelid, 'SELECT, USAGE')
        THEN pg_sequence_last_value(seqrelid) END AS last_value
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace;

CREATE VIEW pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
    rolreplication AS userepl, rolbypassrls AS usebypassrls, rolpassword AS passwd,
    rolconfig AS useconfig
FROM pg_roles
WHERE rolcanlogin;

CREATE VIEW pg_shadow AS
SELECT usename, usesysid, usecreatedb, usesuper, userepl, usebypassrls, rolpassword AS passwd, useconfig
FROM pg_user JOIN pg_authid ON oid = usesysid;

CREATE VIEW pg_group AS
SELECT rolname AS groname, oid AS grosysid,
    ARRAY(SELECT member FROM pg_auth_members WHERE roleid = oid) AS grolist
FROM pg_roles
WHERE NOT rolcanlogin;

-- Beyond the tables' rows nothing is counted, so the others only list the tables and the indexes.
CREATE VIEW pg_stat_all_tables AS
SELECT t.*, coalesce(row_count, 0) AS n_live_tup, 0 AS n_dead_tup
FROM (SELECT relid, schemaname, relname FROM pg_statio_all_tables) t
    LEFT JOIN shardline_table_rows r ON r.relid = t.relid;

CREATE VIEW pg_stat_all_indexes AS
SELECT relid, indexrelid, schemaname, t.relname, i.relname AS indexrelname
FROM pg_statio_all_tables t JOIN pg_index ON indrelid = relid JOIN pg_class i ON i.oid = indexrelid;

CREATE VIEW pg_stat_user_tables AS
SELECT * FROM pg_stat_all_tables WHERE schemaname <> 'pg_catalog';

CREATE VIEW pg_stat_user_indexes AS
SELECT * FROM pg_stat_all_indexes WHERE schemaname <> 'pg_catalog';

CREATE VIEW pg_statio_all_tables AS
SELECT c.oid AS relid, nspname AS schemaname, relname
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p');

CREATE VIEW pg_statio_user_tables AS
SELECT * FROM pg_statio_all_tables WHERE schemaname <> 'pg_catalog';

CREATE VIEW pg_statio_user_indexes AS
SELECT relid, indexrelid, schemaname, relname, indexrelname FROM pg_stat_user_indexes;

CREATE VIEW pg_stat_replication AS
SELECT pid, usesysid, usename, application_name, client_addr, client_port, backend_start,
    'streaming' AS state, confirmed_flush_lsn AS flush_lsn,
    now() - shardline_lsn_time(confirmed_flush_lsn) AS flush_lag, 0 AS sync_priority,
    'async' AS sync_state
FROM pg_stat_activity JOIN pg_replication_slots ON pid = active_pid;
