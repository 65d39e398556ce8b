# Unique jobs deadlocked on an unused index

## How it showed

Eight clients looked for a job by `arguments @> …`, and added it if it was missing. Of 200 different jobs, 174 got `40P01`.

## Cause

A GIN index was accepted and never used, so each look locked the table that each insert needed.

## Options and fix

[GIN indexes now have entries](../narrow-locks.md#gin), and a lookup locks one term.

## Test

`narrow_locks.rs` in the SQL engine's tests.

## Cost

A write makes an entry for each scalar or element that changes, and a lookup asks every partition.
