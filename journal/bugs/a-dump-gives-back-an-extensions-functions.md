# `pg_dump` leaves out a revoke on an extension's functions

Found by a tester of the operator's tools, manual-7. Open.

## How it showed
After `REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC` and a round trip through `pg_dump`, a guest could call pgcrypto's `digest` again. `shardline backup` keeps the revoke.

## Cause
`pg_dump` looks for such rights in `pg_proc`, function by function. Here an extension's functions have their rights together.

## Fix
None has been tried. It needs those rows, and a way to load a `REVOKE` of one function, which is now refused.

## Test
`tests/known-issues/cases/manual/a-dump-gives-back-an-extensions-functions.py` is expected to fail.
