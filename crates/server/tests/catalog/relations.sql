-- Makes the list in crates/planner/src/system/postgres/relations.txt.
SELECT format('%s.%s %s %s: %s', nspname, relname, relkind, CASE WHEN c.oid < 10000 THEN c.oid ELSE 0 END,
    string_agg(attname || ' ' || coalesce(base.typname, t.typname), ', ' ORDER BY attnum))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
    JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_type base ON base.oid = t.typbasetype
WHERE nspname IN ('pg_catalog', 'information_schema') AND relkind IN ('r', 'v') AND attnum > 0
GROUP BY nspname, relname, relkind, c.oid ORDER BY nspname DESC, relname
