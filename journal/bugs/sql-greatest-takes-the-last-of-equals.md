# `GREATEST` took the last of equal values

## How it showed

`SET balance = greatest(balance - 2.50, 0)` stored `0` in a `numeric` column, where PostgreSQL stores `0.00`. So too with `'1 day'` and `'24 hours'`.

## Cause

Rust's `max` gives the last of equal values.

## Fix

It goes through them backwards.

## Test

`sql/ties.slt`.

## Cost

None. A generated column or an index keeps the equal value that it has, until its row is written. That can show only in its text.
What is made of that value [is rebuilt](sql-an-old-index-keeps-greatests-ties.md).
