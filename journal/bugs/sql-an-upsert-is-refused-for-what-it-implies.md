# An upsert was refused for indexes that it only implies

## How it showed

With unique indexes on `k` where `state = 'a'` and where `n IS NOT NULL`, `ON CONFLICT (k) WHERE state = 'a' AND n > 0 DO UPDATE` got `0A000`. It works in PostgreSQL and in 0.2.

## Cause

`DO UPDATE` looks for clashes in one index, which must cover all that are meant. [Implied predicates](sql-needless-errors-of-keys.md) made more of them meant.

## Fix

If none covers them all, it takes one that covers those whose predicates the clause states, as before.

## Test

`sql/stated_arbiters.slt`.

## Cost

A row that clashes only in one of the other indexes gets `23505`, as in 0.2, where PostgreSQL updates. See `tests/known-issues/cases/needless-key-errors.sql`.

If it clashes with one row there and with another in the stated index, the latter is updated. PostgreSQL goes by the older index. See `tests/known-issues/cases/accepted-or-fired-anyway.sql`.
