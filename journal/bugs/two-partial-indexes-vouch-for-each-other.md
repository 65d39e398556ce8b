# Two partial indexes made a query return a row that failed its conditions

## How it showed

With indexes on `(lower(a)) WHERE lower(b) IS NULL` and `(lower(b)) WHERE lower(a) IS NULL`, a lookup by key that asked for both to be NULL returned `('a', 'b')`. Release 0.3 does so too.

## Cause

An index's expression is replaced by its hidden column where the query implies the index's predicate. That column is NULL outside the index. Each condition proved the other index's predicate, and both were replaced.

## Fix

If any index's predicate uses the expression, the scan also tests the column for its own index's predicate.

## Test

The table `pairs` in `sql/tests/engine/scripts/indexes.txt`, which was seen to fail without the fix.

## Cost

One more test of a column in such scans.
