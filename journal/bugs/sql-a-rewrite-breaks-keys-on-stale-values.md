# A rewrite changed stale values without checking their constraints

## How it showed

A generated column held [an answer of 0.2](sql-an-old-index-misses-rows.md). `ADD COLUMN … DEFAULT random()` changed it, which left rows without their parent, or against a `CHECK`.
`cluster finalize` then found nothing to do.

## Cause

Every rewrite works such a column out anew and marks it, but only `REINDEX` had its constraints checked.

## Fix

Every rewrite has them checked. A domain's failure is no longer said to be of the relation `""`.

## Test

`any_rewrite_checks_the_values_that_it_corrects` in `upgrade`.

## Cost

Such a rewrite also reads the tables that refer to this one.
