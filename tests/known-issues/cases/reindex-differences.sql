-- REINDEX, which does nothing here, is accepted or refused otherwise than in PostgreSQL.

-- case a-system-catalog-is-not-found
REINDEX TABLE pg_class

-- case a-databases-owner-may-name-a-system-schema
CREATE ROLE keeper; ALTER DATABASE shardline OWNER TO keeper
SET ROLE keeper
REINDEX SCHEMA pg_catalog

-- case pg-temp-passes-for-a-schema
REINDEX SCHEMA pg_temp

-- case another-databases-name-is-accepted
REINDEX DATABASE postgres
