-- What psql, drivers and ORMs ask of the catalog. The answers must be PostgreSQL's.
\d
\d riders
\d app.trips
\d "Odd Name"
\d spending
\d tickets
\d riders_id_seq
\d app.trips_n_seq
\d riders_lower
\d riders_name_born_idx
\d+ riders
\d pg_attrdef_missing
\dt *.*trips
\di
\ds
\dv
\dm
\dE
\dP
\d readings
\d readings_north
\d readings_early
\dn+ app
\df
\df+ public.p*
\sf pair
\sf rider_count
\sf twice
\sf answer
\da
\dp
\ddp
\dd
\du
\drds
\db
\dA b*
\dc
\dD
\dT+
\dT+ app.*
\d place
\d moods
\des
\det
\deu
\dew
\dl
\dL+ none
\do
\dO
\dRp
\dRs
\dX
\dy
\dconfig none
\dC none
\dF none
\dFd none
\dFp none
\dFt none
\dAc+ none
\dAf none
\dAo none
\dAp none
\dx none
\l none

SELECT current_schemas(false), current_schemas(true), pg_table_is_visible('app.trips'::regclass);
SELECT count(*), min(word), count(*) FILTER (WHERE barelabel) FROM pg_get_keywords() WHERE catcode <> 'U';
SELECT indexrelid::regclass::text, indkey, indoption, indkey[0], indkey::text, (indkey::int2[])[1],
    array_lower(indkey, 1), array_position(indkey, 2::int2), indnatts, indnkeyatts
    FROM pg_index WHERE indrelid IN ('riders'::regclass, 'app.trips'::regclass) ORDER BY 1;
SELECT attname, k FROM (SELECT *, generate_subscripts(indkey, 1) k FROM pg_index) i
    JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[k]
    WHERE indexrelid = 'app.trips_pkey'::regclass ORDER BY k;
SELECT oid::regprocedure, proargtypes[0]::regtype, proallargtypes::regtype[], proargmodes, proargnames, proconfig,
    oidvectortypes(proargtypes), provolatile FROM pg_proc WHERE pronamespace = 'public'::regnamespace ORDER BY proname;
SELECT 'pair(int, text)'::regprocedure, to_regprocedure('pair(int)'), 'gate'::regrole, to_regnamespace('none'),
    '{riders,app.trips}'::regclass[], 0::regclass, 'pg_class'::regclass::oid;
SELECT typname, typlen, typcategory, typinput, typsend, typelem::regtype, typname[0] FROM pg_type
    WHERE typname IN ('int4', 'numeric', '_text', 'uuid', 'timestamptz') ORDER BY 1;
SELECT conname, contype, conkey, confkey, conindid::regclass, pg_get_constraintdef(oid)
    FROM pg_constraint WHERE connamespace IN ('public'::regnamespace, 'app'::regnamespace) ORDER BY 1;
SELECT pg_get_indexdef(indexrelid), pg_get_expr(indpred, indrelid) FROM pg_index WHERE indpred IS NOT NULL;
SELECT objid::regclass::text, refobjid::regclass, refobjsubid, deptype FROM pg_depend
    JOIN pg_sequence ON seqrelid = objid WHERE refclassid = 'pg_class'::regclass ORDER BY 1;
SELECT DISTINCT ev_class::regclass::text FROM pg_depend JOIN pg_rewrite r ON r.oid = objid
    WHERE refobjid = 'spending'::regclass ORDER BY 1;
SELECT obj_description('riders'::regclass, 'pg_class'), col_description('riders'::regclass, 4);
SELECT c.tableoid::regclass, i.tableoid FROM pg_class c LEFT JOIN pg_index i ON false WHERE relname = 'riders';
SELECT 'in ' || 'riders'::regclass, format('%s %I', 'app.trips'::regclass, 'int4'::regtype), concat('gate'::regrole),
    to_jsonb('riders'::regclass), (indkey::int2[])[0:0] FROM pg_index WHERE indexrelid = 'app.trips_pkey'::regclass;
DO $$ BEGIN RAISE NOTICE '%', 'riders'::regclass; END $$;
SELECT last_value, is_called FROM tickets;
SELECT 'app._mood'::regtype, '{sad}'::app._mood, 'shardline.app.trips'::regclass,
    pg_get_serial_sequence('spending', 'name'), count(*) FROM shardline.public.riders;
SELECT 'array_in(cstring,oid,integer)'::regprocedure::oid, obj_description(reltype, 'pg_type') FROM pg_class
    WHERE relname = 'riders';
SELECT schemaname, relname FROM pg_statio_all_tables WHERE schemaname = 'app' ORDER BY 2;
SELECT * FROM pg_sequences WHERE sequencename = 'tickets';
SELECT * FROM pg_tables WHERE schemaname IN ('public', 'app') ORDER BY tablename;
SELECT * FROM pg_user ORDER BY 1 LIMIT 0;
SELECT pg_size_pretty(n) FROM unnest('{0,10239,10240,10485248,-123456789012}'::int8[]) n;
SELECT pg_total_relation_size('riders') > pg_relation_size('riders'), pg_relation_size('riders') > 0,
    pg_relation_size('spending'), pg_database_size(current_database()) > 0;
SELECT has_table_privilege('gate', 'riders', 'UPDATE, SELECT'), has_table_privilege('gate', 'riders', 'DELETE'),
    has_schema_privilege('gate', 'app', 'CREATE'), has_function_privilege('gate', 'pair(int, text)', 'EXECUTE'),
    has_sequence_privilege('gate', 'tickets', 'USAGE'), has_column_privilege('gate', 'riders', 'name', 'INSERT'),
    has_table_privilege('public', 'pg_class', 'SELECT'), pg_has_role('gate', 'clerks', 'MEMBER');

SET search_path = public, information_schema;
SELECT * FROM tables WHERE table_schema IN ('public', 'app') ORDER BY table_name;
SELECT * FROM columns WHERE table_name IN ('riders', 'trips', 'Odd Name', 'moods') ORDER BY table_name, ordinal_position;
SELECT * FROM table_constraints WHERE table_name = 'trips' AND constraint_name !~ 'not_null' ORDER BY 3;
SELECT * FROM key_column_usage WHERE table_schema IN ('public', 'app') ORDER BY 3, 8;
SELECT * FROM referential_constraints;
SELECT * FROM constraint_column_usage WHERE table_schema IN ('public', 'app') ORDER BY 7, 4, 3;
SELECT * FROM constraint_table_usage WHERE table_schema IN ('public', 'app') ORDER BY 6;
SELECT * FROM sequences ORDER BY 3;
SELECT * FROM view_table_usage WHERE view_schema = 'public' ORDER BY 3, 6;
SELECT * FROM table_privileges WHERE table_name = 'riders' ORDER BY 2, 6;
SELECT routine_name, routine_type, data_type, external_language, security_type FROM routines
    WHERE routine_schema = 'public' ORDER BY 1;
SELECT ordinal_position, parameter_mode, parameter_name, data_type, parameter_default FROM parameters
    WHERE specific_name LIKE 'pair%' ORDER BY 1;

SET ROLE gate;
SELECT table_name FROM tables WHERE table_schema IN ('public', 'app') ORDER BY 1;
\set VERBOSITY sqlstate
SELECT * FROM pg_authid;
SELECT * FROM postgres.public.riders;
CREATE TABLE postgres.public.elsewhere ();
SELECT tgname, tgtype, tgenabled, tgdeferrable, tgnargs, tgattr, tgargs FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1;
SELECT table_name, check_option, is_updatable, is_trigger_deletable FROM information_schema.views WHERE table_schema = 'public' ORDER BY 1;
SELECT column_name, is_updatable FROM information_schema.columns WHERE table_name = 'named' ORDER BY 1;
SELECT trigger_name, event_manipulation, action_timing FROM information_schema.triggers ORDER BY 1, 2;
\dft app.*
SELECT * FROM pg_publication_tables WHERE pubname <> 'everything' ORDER BY 1, 2, 3;
SELECT count(*) FROM pg_publication_tables;
-- A parallel pg_restore goes by these, to make a publication before it adds the members.
SELECT pubname, classid::regclass::text, deptype, count(*) FROM pg_depend JOIN pg_publication p ON p.oid = refobjid
    WHERE refclassid = 'pg_publication'::regclass GROUP BY 1, 2, 3 ORDER BY 1, 2;
\dRp
\dRp+ some_rows
\d app.journal
