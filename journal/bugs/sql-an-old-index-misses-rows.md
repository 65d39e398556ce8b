# An index that 0.2 built on a regular expression missed rows

## How it showed

After an upgrade, a query by an index on `regexp_match` found no row where a scan found one.

## Cause

The index and its hidden column hold the answers of 0.2, [since corrected](sql-regular-expressions-match-as-in-perl.md).

## Fix

From cluster version 3 on, the definition of an index or a generated column that calls a corrected function is marked when it is made.
Without the mark, no plan takes the stored value for the expression, nor for that of a partial index with such a `WHERE`.

Still open: a unique or exclusion index compares new answers with old ones, a generated column shows its old value, and a partition
keeps its rows. Refusing writes would stop tables whose answers have not changed, which are nearly all. A rebuild as part of
`cluster finalize` has not been tried. A backup keeps the stored values of an index that calls a user's function, and its restore marks them as new.

## Test

`an_index_with_the_previous_releases_matches_is_not_read`, and `plans.txt` for a new index.

## Cost

Until such an index is made again after `cluster finalize`, its queries scan and lock the table, even if its answers were right. `Binding` has a new variant.
