# `REINDEX` and `CLUSTER` were accepted from any role

## How it showed
A role that did not own the table, the schema or the database got no error. PostgreSQL 15 gives `42501`. Nothing was changed.

## Cause
They do nothing here, and only looked up the table's name.

## Fix
They need the owner's rights. `REINDEX SCHEMA` also looks up its name.

## Test
`server/tests/sql/maintenance_rights.slt`, which fails without the fix.

## Cost
None.

## What is left
A system catalog is not found (`42P01`). The database's owner may name a system schema, `pg_temp`, a missing `pg_` schema or another database, where PostgreSQL gives `42501`, `3F000` or `0A000`. Other roles get `42501` for those.
None of them changes anything. The cases are in `tests/known-issues/cases/reindex-differences.sql`.
