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

## Later
The database's owner could still name a system schema, `pg_temp` or another database. Those now get PostgreSQL's `42501`, `3F000` and `0A000`, in the same test and at no cost.

## What is left
A system catalog is not found (`42P01`). The case is in `tests/known-issues/cases/reindex-differences.sql`.
