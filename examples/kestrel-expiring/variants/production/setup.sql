-- Kestrel's `production`, whose archive keeps the rows that expire here.
\ir ../../../kestrel/variants/foreign-keys/setup.sql
\ir ../../../kestrel/variants/indexed/setup.sql
\ir ../../../kestrel/variants/published/setup.sql
ALTER PUBLICATION archive SET (publish_expiry = false);
SELECT shardline_resume_expiry('wallet_entries'), shardline_resume_expiry('fare_ledger');
