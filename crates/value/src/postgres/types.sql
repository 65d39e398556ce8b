-- Makes types.txt: psql -At -f types.sql > types.txt
SELECT typname FROM pg_type
WHERE typnamespace = 'pg_catalog'::regnamespace AND typname NOT LIKE '\_%' ORDER BY typname
