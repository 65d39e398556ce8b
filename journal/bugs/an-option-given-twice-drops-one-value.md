# An option that was given twice lost one of its values

## How it showed
`CREATE PUBLICATION p WITH (publish_expiry = off, publish_expiry = on)` was accepted, as were two expiry expressions and two formats of `COPY`.

## Cause
Only the statements on roles, functions, sequences and databases looked for repeats.

## Fix
Publications, `COPY` and a table's parameters do too, with PostgreSQL's codes. So do the parameters of indexes, constraints, views and columns, `CREATE EXTENSION`, and the commands of replication.

## Test
The end of `options.slt`. Such statements were seen to be accepted without the fix.

## Cost
None.
