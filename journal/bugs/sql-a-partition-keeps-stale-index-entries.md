# A write by way of the parent left stale index entries behind

## How it showed

A partition had an index on `(zone, expression)` with [answers of 0.2](sql-an-old-index-misses-rows.md). After an `UPDATE` or `DELETE` of the parent, a query by `zone`
returned a row twice, or one of another zone. With a unique index the write failed with `55000`.

## Cause

The write worked out the old row's hidden columns, and so removed an entry that was not there. The index is still read by its leading columns.

## Fix

For a partition with an outdated definition, the write reads the stored values.

Still open, until `cluster finalize`: a node of 0.2 does the same to rows that this release has written. The case is `an-old-node-leaves-an-index-entry`.
This release could stop reading such an index altogether, which has not been tried, but 0.2 would go on.

## Test

`a_write_by_way_of_the_parent_removes_stale_entries` in `upgrade`.

## Cost

Until the rebuild, one more read for each row that is updated or deleted by way of the parent of such a partition.
