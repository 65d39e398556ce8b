# A misplaced row was taken for an equal one in another partition

## How it showed

Two partitions with primary keys of their own held equal rows, one [misplaced by 0.2](sql-an-old-index-misses-rows.md). A `DELETE` or `UPDATE` of the parent changed only one.

## Cause

For both rows, the search for their partition stopped at the first.

## Fix

It prefers a row that the statement has not yet taken.

## Test

`a_misplaced_row_is_told_from_its_twin` in `upgrade`.

## Cost

A write of such a table keeps the keys of its rows until it has routed them.
