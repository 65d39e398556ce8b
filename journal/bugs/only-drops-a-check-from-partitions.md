# `ONLY` dropped a check from the partitions too

## How it showed
`ALTER TABLE ONLY parent DROP CONSTRAINT` of a check succeeded, and the partitions then took rows that broke it.

## Cause
A copy goes with its original, and `ONLY` was ignored.

## Fix
It gets `42P16` if there are partitions, as in PostgreSQL 15. Keys, which `pg_dump --clean` drops with `ONLY`, are as before.

## Test
`adopted_constraints.slt`. It fails without the fix.

## Cost
None known.
