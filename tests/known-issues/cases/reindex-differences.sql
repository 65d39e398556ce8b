-- REINDEX, which does nothing here, is accepted or refused otherwise than in PostgreSQL.

-- case a-system-catalog-is-not-found
REINDEX TABLE pg_class
