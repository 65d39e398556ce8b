-- The views of the SQL standard, over `pg_catalog`. Each has PostgreSQL's columns; those not named
-- here are NULL. Views whose names start with an underscore only serve the others.

-- The relations that the role has anything to do with.
CREATE VIEW information_schema._relations AS
SELECT c.oid AS relid, relkind, relpersistence, relowner, relacl, reloptions,
    current_database() AS table_catalog, nspname AS table_schema, relname AS table_name
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'v', 'p') AND NOT pg_is_other_temp_schema(relnamespace) AND (pg_has_role(_pg_viewer(), relowner, 'USAGE')
    OR has_table_privilege(_pg_viewer(), c.oid, 'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')
    OR has_any_column_privilege(_pg_viewer(), c.oid, 'SELECT, INSERT, UPDATE, REFERENCES'));

-- The same for their columns.
CREATE VIEW information_schema._columns AS
SELECT *
FROM information_schema._relations JOIN pg_attribute ON attrelid = relid
WHERE pg_has_role(_pg_viewer(), relowner, 'USAGE')
    OR has_column_privilege(_pg_viewer(), relid, attnum, 'SELECT, INSERT, UPDATE, REFERENCES');

CREATE VIEW information_schema._constraints AS
SELECT c.*, r.*, table_catalog AS constraint_catalog, table_schema AS constraint_schema,
    conname AS constraint_name
FROM pg_constraint c JOIN information_schema._relations r ON relid = conrelid;

-- A domain is described by its base type.
CREATE VIEW information_schema._types AS
SELECT t.oid AS typid, b.oid AS base, t.typtypmod, t.typnotnull,
    CASE WHEN b.typcategory = 'A' THEN 'ARRAY'
        WHEN bn.nspname = 'pg_catalog' THEN format_type(b.oid, NULL)
        ELSE 'USER-DEFINED' END AS data_type,
    current_database() AS udt_catalog, bn.nspname AS udt_schema, b.typname AS udt_name,
    CASE t.typtype WHEN 'd' THEN current_database() END AS domain_catalog,
    CASE t.typtype WHEN 'd' THEN n.nspname END AS domain_schema,
    CASE t.typtype WHEN 'd' THEN t.typname END AS domain_name
FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace
    JOIN pg_type b ON b.oid = CASE t.typtype WHEN 'd' THEN t.typbasetype ELSE t.oid END
    JOIN pg_namespace bn ON bn.oid = b.typnamespace;

CREATE VIEW information_schema._routines AS
SELECT p.*, current_database() AS specific_catalog, nspname AS specific_schema,
    proname || '_' || p.oid::text AS specific_name
FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
WHERE nspname <> 'pg_catalog'
    AND (pg_has_role(_pg_viewer(), proowner, 'USAGE') OR has_function_privilege(_pg_viewer(), p.oid, 'EXECUTE'));

CREATE VIEW information_schema.information_schema_catalog_name AS
SELECT current_database() AS catalog_name;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name,
    pg_get_userbyid(nspowner) AS schema_owner
FROM pg_namespace
WHERE pg_has_role(_pg_viewer(), nspowner, 'USAGE') OR has_schema_privilege(_pg_viewer(), oid, 'CREATE, USAGE');

CREATE VIEW information_schema.tables AS
SELECT table_catalog, table_schema, table_name,
    CASE WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' WHEN relkind = 'v' THEN 'VIEW'
        ELSE 'BASE TABLE' END AS table_type,
    pg_relation_is_updatable(relid, false) & 8 = 8 AS is_insertable_into, false AS is_typed
FROM information_schema._relations;

CREATE VIEW information_schema.views AS
SELECT table_catalog, table_schema, table_name,
    CASE WHEN pg_has_role(_pg_viewer(), relowner, 'USAGE') THEN pg_get_viewdef(relid) END AS view_definition,
    coalesce(upper(substring(reloptions[1] FROM 'check_option=(.*)')), 'NONE') AS check_option,
    pg_relation_is_updatable(relid, false) & 20 = 20 AS is_updatable,
    pg_relation_is_updatable(relid, false) & 8 = 8 AS is_insertable_into,
    relid IN (SELECT tgrelid FROM pg_trigger WHERE tgtype & 80 = 80) AS is_trigger_updatable,
    relid IN (SELECT tgrelid FROM pg_trigger WHERE tgtype & 72 = 72) AS is_trigger_deletable,
    relid IN (SELECT tgrelid FROM pg_trigger WHERE tgtype & 68 = 68) AS is_trigger_insertable_into
FROM information_schema._relations
WHERE relkind = 'v';

CREATE VIEW information_schema.columns AS
SELECT table_catalog, table_schema, table_name, attname AS column_name, attnum AS ordinal_position,
    CASE attgenerated WHEN '' THEN adbin END AS column_default,
    NOT (attnotnull OR typnotnull) AS is_nullable, data_type,
    _pg_char_max_length(base, greatest(atttypmod, typtypmod)) AS character_maximum_length,
    _pg_char_octet_length(base, greatest(atttypmod, typtypmod)) AS character_octet_length,
    _pg_numeric_precision(base, greatest(atttypmod, typtypmod)) AS numeric_precision,
    _pg_numeric_precision_radix(base, atttypmod) AS numeric_precision_radix,
    _pg_numeric_scale(base, greatest(atttypmod, typtypmod)) AS numeric_scale,
    _pg_datetime_precision(base, greatest(atttypmod, typtypmod)) AS datetime_precision,
    _pg_interval_type(base, greatest(atttypmod, typtypmod)) AS interval_type,
    domain_catalog, domain_schema, domain_name, udt_catalog, udt_schema, udt_name,
    attnum AS dtd_identifier, false AS is_self_referencing, attidentity <> '' AS is_identity,
    CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END AS identity_generation,
    seqstart AS identity_start, seqincrement AS identity_increment, seqmax AS identity_maximum,
    seqmin AS identity_minimum, coalesce(seqcycle, false) AS identity_cycle,
    CASE attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END AS is_generated,
    CASE WHEN attgenerated <> '' THEN adbin END AS generation_expression,
    pg_column_is_updatable(relid, attnum, false) AS is_updatable
FROM information_schema._columns
    JOIN information_schema._types ON typid = atttypid
    LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    LEFT JOIN (pg_depend JOIN pg_sequence ON seqrelid = objid AND deptype = 'i')
        ON (refobjid, refobjsubid) = (attrelid, attnum);

CREATE VIEW information_schema.element_types AS
SELECT table_catalog AS object_catalog, table_schema AS object_schema, table_name AS object_name,
    'TABLE' AS object_type, attnum AS collection_type_identifier, data_type,
    udt_catalog, udt_schema, udt_name, 'a' || attnum AS dtd_identifier
FROM information_schema._columns
    JOIN pg_type t ON t.oid = atttypid JOIN information_schema._types ON typid = typelem;

CREATE VIEW information_schema.domains AS
SELECT domain_catalog, domain_schema, domain_name, data_type, udt_catalog, udt_schema, udt_name,
    _pg_char_max_length(base, t.typtypmod) AS character_maximum_length,
    _pg_numeric_precision(base, t.typtypmod) AS numeric_precision,
    _pg_numeric_scale(base, t.typtypmod) AS numeric_scale, typdefault AS domain_default
FROM information_schema._types JOIN pg_type t ON t.oid = typid
WHERE typtype = 'd';

CREATE VIEW information_schema.domain_constraints AS
SELECT domain_catalog AS constraint_catalog, domain_schema AS constraint_schema,
    conname AS constraint_name, domain_catalog, domain_schema, domain_name,
    false AS is_deferrable, false AS initially_deferred
FROM pg_constraint JOIN information_schema._types ON typid = contypid;

-- `NOT NULL` is listed as a check, under a name that tools know to skip.
CREATE VIEW information_schema._not_nulls AS
SELECT r.*, attname, format('%s_%s_%s_not_null', relnamespace, relid, attnum) AS constraint_name
FROM information_schema._relations r JOIN pg_class c ON c.oid = relid
    JOIN pg_attribute ON attrelid = relid
WHERE attnotnull;

CREATE VIEW information_schema.table_constraints AS
SELECT constraint_catalog, constraint_schema, constraint_name::text, table_catalog, table_schema, table_name,
    CASE contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY'
        ELSE 'CHECK' END AS constraint_type,
    condeferrable AS is_deferrable, condeferred AS initially_deferred, true AS enforced,
    CASE contype WHEN 'u' THEN true END AS nulls_distinct
FROM information_schema._constraints
WHERE contype IN ('p', 'u', 'f', 'c')
UNION ALL
SELECT table_catalog, table_schema, constraint_name, table_catalog, table_schema, table_name,
    'CHECK', false, false, true, NULL
FROM information_schema._not_nulls;

CREATE VIEW information_schema.check_constraints AS
SELECT constraint_catalog, constraint_schema, constraint_name::text, '(' || conbin || ')' AS check_clause
FROM information_schema._constraints
WHERE contype = 'c'
UNION ALL
SELECT table_catalog, table_schema, constraint_name, attname || ' IS NOT NULL'
FROM information_schema._not_nulls;

CREATE VIEW information_schema.key_column_usage AS
SELECT constraint_catalog, constraint_schema, constraint_name, table_catalog, table_schema, table_name,
    attname AS column_name, place AS ordinal_position,
    array_position(indkey, confkey[place]) + 1 AS position_in_unique_constraint
FROM information_schema._constraints JOIN pg_index ON indexrelid = conindid,
    LATERAL (SELECT unnest(conkey), generate_subscripts(conkey, 1)) key (number, place), pg_attribute
WHERE (attrelid, attnum) = (conrelid, number) AND contype <> 'x'
    AND (attrelid, attnum) IN (SELECT attrelid, attnum FROM information_schema._columns);

CREATE VIEW information_schema.referential_constraints AS
SELECT constraint_catalog, constraint_schema, constraint_name,
    constraint_catalog AS unique_constraint_catalog, nspname AS unique_constraint_schema,
    key.conname AS unique_constraint_name, 'NONE' AS match_option,
    CASE c.confupdtype WHEN 'a' THEN 'NO ACTION' WHEN 'r' THEN 'RESTRICT' WHEN 'c' THEN 'CASCADE'
        WHEN 'n' THEN 'SET NULL' ELSE 'SET DEFAULT' END AS update_rule,
    CASE c.confdeltype WHEN 'a' THEN 'NO ACTION' WHEN 'r' THEN 'RESTRICT' WHEN 'c' THEN 'CASCADE'
        WHEN 'n' THEN 'SET NULL' ELSE 'SET DEFAULT' END AS delete_rule
FROM information_schema._constraints c
    LEFT JOIN pg_constraint key ON key.conindid = c.conindid AND key.contype IN ('p', 'u')
    LEFT JOIN pg_namespace n ON n.oid = key.connamespace
WHERE c.contype = 'f';

-- For a foreign key, these two show what it refers to.
CREATE VIEW information_schema.constraint_table_usage AS
SELECT r.table_catalog, r.table_schema, r.table_name, constraint_catalog, constraint_schema, constraint_name
FROM information_schema._constraints JOIN information_schema._relations r
    ON r.relid = CASE contype WHEN 'f' THEN confrelid ELSE conrelid END
WHERE contype IN ('p', 'u', 'f');

CREATE VIEW information_schema.constraint_column_usage AS
SELECT r.table_catalog, r.table_schema, r.table_name, attname AS column_name,
    constraint_catalog, constraint_schema, constraint_name
FROM information_schema._constraints JOIN information_schema._relations r
        ON r.relid = CASE contype WHEN 'f' THEN confrelid ELSE conrelid END
    JOIN pg_attribute ON attrelid = r.relid AND attnum = ANY (coalesce(confkey, conkey))
WHERE contype <> 'x';

CREATE VIEW information_schema.sequences AS
SELECT current_database() AS sequence_catalog, nspname AS sequence_schema, relname AS sequence_name,
    format_type(seqtypid, NULL) AS data_type, _pg_numeric_precision(seqtypid, -1) AS numeric_precision,
    2 AS numeric_precision_radix, 0 AS numeric_scale, seqstart AS start_value,
    seqmin AS minimum_value, seqmax AS maximum_value, seqincrement AS increment, seqcycle AS cycle_option
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace
WHERE NOT EXISTS (SELECT FROM pg_depend WHERE objid = seqrelid AND deptype = 'i')
    AND (pg_has_role(_pg_viewer(), relowner, 'USAGE') OR has_sequence_privilege(_pg_viewer(), seqrelid, 'SELECT, UPDATE, USAGE'));

CREATE VIEW information_schema.routines AS
SELECT specific_catalog, specific_schema, specific_name, specific_catalog AS routine_catalog,
    specific_schema AS routine_schema, proname AS routine_name,
    CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END AS routine_type, data_type,
    udt_catalog AS type_udt_catalog, udt_schema AS type_udt_schema, udt_name AS type_udt_name,
    CASE lanname WHEN 'sql' THEN 'SQL' ELSE 'EXTERNAL' END AS routine_body,
    CASE WHEN pg_has_role(_pg_viewer(), proowner, 'USAGE') THEN prosrc END AS routine_definition,
    upper(lanname) AS external_language, 'GENERAL' AS parameter_style,
    provolatile = 'i' AS is_deterministic, 'MODIFIES' AS sql_data_access,
    CASE prokind WHEN 'f' THEN proisstrict END AS is_null_call, true AS schema_level_routine,
    0 AS max_dynamic_result_sets, CASE WHEN prosecdef THEN 'DEFINER' ELSE 'INVOKER' END AS security_type
FROM information_schema._routines JOIN pg_language l ON l.oid = prolang
    LEFT JOIN information_schema._types ON typid = prorettype AND prokind = 'f';

CREATE VIEW information_schema.parameters AS
SELECT specific_catalog, specific_schema, specific_name, place AS ordinal_position,
    CASE proargmodes[place] WHEN 'o' THEN 'OUT' WHEN 't' THEN 'OUT' WHEN 'b' THEN 'INOUT'
        ELSE 'IN' END AS parameter_mode,
    false AS is_result, false AS as_locator, nullif(proargnames[place], '') AS parameter_name,
    data_type, udt_catalog, udt_schema, udt_name, place AS dtd_identifier,
    pg_get_function_arg_default(oid, place::int) AS parameter_default
FROM information_schema._routines,
    unnest(coalesce(proallargtypes, proargtypes)) WITH ORDINALITY parameter (type, place),
    information_schema._types
WHERE typid = type;

CREATE VIEW information_schema.triggers AS
SELECT table_catalog AS trigger_catalog, table_schema AS trigger_schema, tgname AS trigger_name,
    event AS event_manipulation, table_catalog AS event_object_catalog,
    table_schema AS event_object_schema, table_name AS event_object_table,
    rank() OVER (PARTITION BY relid, event, tgtype & 67 ORDER BY tgname) AS action_order,
    tgqual AS action_condition,
    substring(pg_get_triggerdef(t.oid) FROM 'EXECUTE FUNCTION .*') AS action_statement,
    CASE tgtype & 1 WHEN 1 THEN 'ROW' ELSE 'STATEMENT' END AS action_orientation,
    CASE tgtype & 66 WHEN 2 THEN 'BEFORE' WHEN 64 THEN 'INSTEAD OF' ELSE 'AFTER' END AS action_timing,
    tgoldtable AS action_reference_old_table, tgnewtable AS action_reference_new_table
FROM pg_trigger t JOIN information_schema._relations ON relid = tgrelid
    JOIN (VALUES (4, 'INSERT'), (8, 'DELETE'), (16, 'UPDATE')) events (flag, event) ON tgtype & flag <> 0;

CREATE VIEW information_schema.view_table_usage AS
SELECT DISTINCT v.table_catalog AS view_catalog, v.table_schema AS view_schema, v.table_name AS view_name,
    t.table_catalog, t.table_schema, t.table_name
FROM pg_depend JOIN information_schema._relations v ON v.relid = objid
    JOIN information_schema._relations t ON t.relid = refobjid
WHERE v.relkind = 'v' AND deptype = 'n';

CREATE VIEW information_schema.enabled_roles AS
SELECT rolname AS role_name FROM pg_roles WHERE pg_has_role(_pg_viewer(), oid, 'USAGE');

CREATE VIEW information_schema.applicable_roles AS
SELECT pg_get_userbyid(member) AS grantee, pg_get_userbyid(roleid) AS role_name, admin_option AS is_grantable
FROM pg_auth_members
WHERE pg_has_role(_pg_viewer(), member, 'USAGE');

CREATE VIEW information_schema.table_privileges AS
SELECT pg_get_userbyid(grantor) AS grantor,
    CASE grantee WHEN 0 THEN 'PUBLIC' ELSE pg_get_userbyid(grantee) END AS grantee,
    table_catalog, table_schema, table_name, privilege_type, grantee = relowner AS is_grantable,
    privilege_type = 'SELECT' AS with_hierarchy
FROM information_schema._relations, aclexplode(coalesce(relacl, acldefault('r', relowner)))
WHERE grantee = 0 OR pg_has_role(_pg_viewer(), grantor, 'USAGE') OR pg_has_role(_pg_viewer(), grantee, 'USAGE');

CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM information_schema.table_privileges;

-- Privileges are granted only on whole tables.
CREATE VIEW information_schema.column_privileges AS
SELECT *
FROM information_schema.table_privileges
    JOIN (SELECT table_schema, table_name, column_name FROM information_schema.columns) columns
    USING (table_schema, table_name)
WHERE privilege_type IN ('SELECT', 'INSERT', 'UPDATE', 'REFERENCES');

CREATE VIEW information_schema.routine_privileges AS
SELECT pg_get_userbyid(grantor) AS grantor,
    CASE grantee WHEN 0 THEN 'PUBLIC' ELSE pg_get_userbyid(grantee) END AS grantee,
    specific_catalog, specific_schema, specific_name, specific_catalog AS routine_catalog,
    specific_schema AS routine_schema, proname AS routine_name, privilege_type,
    grantee = proowner AS is_grantable
FROM information_schema._routines, aclexplode(coalesce(proacl, acldefault('f', proowner)))
WHERE grantee = 0 OR pg_has_role(_pg_viewer(), grantor, 'USAGE') OR pg_has_role(_pg_viewer(), grantee, 'USAGE');

CREATE VIEW information_schema.character_sets AS
SELECT 'UTF8' AS character_set_name, 'UCS' AS character_repertoire, 'UTF8' AS form_of_use;

CREATE VIEW information_schema.collations AS
SELECT current_database() AS collation_catalog, 'pg_catalog' AS collation_schema,
    collname AS collation_name, 'NO PAD' AS pad_attribute
FROM pg_collation;
