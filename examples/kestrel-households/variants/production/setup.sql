-- Kestrel's variant of this name, without its report.
\ir ../../../kestrel/variants/foreign-keys/setup.sql
\ir ../../../kestrel/variants/indexed/setup.sql
\ir ../../../kestrel/variants/published/setup.sql
