-- Makes routines.txt: psql -At -f routines.sql > routines.txt
WITH routine AS (
    SELECT oid, proname AS name, proargtypes::oid[] AS types, pronargs - pronargdefaults AS required,
        provariadic AS repeated
    FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace
    UNION ALL
    SELECT oid, oprname, array_remove(ARRAY[oprleft, oprright], 0), 2, 0 FROM pg_operator
)
SELECT concat_ws(' ', name, min(oid), string_agg('(' || array_to_string(ARRAY(
    SELECT CASE WHEN repeated <> 0 AND n = cardinality(types)
                THEN (SELECT typname FROM pg_type WHERE oid = repeated) || '*' ELSE typname END
        || CASE WHEN n > required THEN '?' ELSE '' END
    FROM unnest(types) WITH ORDINALITY AS parameter (type, n) JOIN pg_type ON pg_type.oid = type
    ORDER BY n), ',') || ')', ' ' ORDER BY oid))
FROM routine GROUP BY name ORDER BY name
