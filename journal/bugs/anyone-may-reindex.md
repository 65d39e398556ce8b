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
