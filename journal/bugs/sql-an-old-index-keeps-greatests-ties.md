# An index that 0.2 built on `GREATEST` admitted a duplicate

## How it showed

After an upgrade, a unique index on `greatest(a, 0)::text` took a second row with `0.00`.

## Cause

It held `0` for the first, as 0.2 [gave the last of equal values](sql-greatest-takes-the-last-of-equals.md).

## Fix

Such a definition counts as [outdated](sql-an-old-index-misses-rows.md), if something that can tell equal values apart is applied to the `GREATEST`.
The call alone does not, nor a comparison of it, nor one that has a constant integer, date or timestamp.

## Test

`an_index_with_the_previous_releases_ties_is_not_read`, in `upgrade`.

## Cost

That of any outdated definition. Columns' types are not looked at, so `greatest(a, b) + 1` is rebuilt even for integers.
