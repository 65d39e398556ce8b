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

A row that clashed only in one of the other indexes got `23505`, and one that clashed with two rows could update the wrong one. So this fix [was replaced](sql-an-upsert-updates-the-wrong-row.md).
