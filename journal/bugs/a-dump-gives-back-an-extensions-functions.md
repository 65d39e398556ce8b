# `pg_dump` leaves out a revoke on an extension's functions

Found by a tester of the operator's tools, manual-7.

## How it showed
After `REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC` and a round trip through `pg_dump`, a guest could call pgcrypto's `digest` again. `shardline backup` keeps the revoke.

## Cause
`pg_dump` looks for such rights in `pg_proc`, function by function. Here an extension's functions have their rights together.

## Fix
`pg_dump` alone is shown the functions of an extension whose rights have been changed. Each signature has a comment, by which a `GRANT` or a `REVOKE` here applies to them all. Without it, PostgreSQL's grant of one would become a grant of all.

A first attempt showed everybody one made-up function. A tester found that PostgreSQL could not load such a dump (pauses-4).

## Test
`a_dump_keeps_the_rights_to_an_extensions_functions`.

## Cost
Earlier releases refuse those `REVOKE`s.
