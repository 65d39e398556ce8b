# `pg_dump` leaves out a revoke on an extension's functions

Found by a tester of the operator's tools, manual-7.

## How it showed
After `REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC` and a round trip through `pg_dump`, a guest could call pgcrypto's `digest` again. `shardline backup` keeps the revoke.

## Cause
`pg_dump` looks for such rights in `pg_proc`, function by function. Here an extension's functions have their rights together.

## Fix
An extension whose rights have been changed has one row in `pg_proc`, as `"all functions of pgcrypto"()`, which `GRANT` and `REVOKE` accept. A row for each real function would have made a grant of one into a grant of all.

## Test
`a_dump_keeps_the_rights_to_an_extensions_functions`.

## Cost
PostgreSQL and earlier releases give an error for those lines of a dump.
