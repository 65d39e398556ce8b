# An uncorrelated subquery inside `EXISTS` ran for every row

Found by a tester of the core, record-1.

## How it showed
Over 80,000 rows the statement passed a timeout of 12 s, against 0.07 s with a constant in the subquery's place.

## Cause
Its `Evaluate Once` was inside the correlated subquery, so it scanned all shards for each outer row. It also kept the `EXISTS` from becoming a join.

## Fix
`keep_reads`, in `planner/src/plan/repeats.rs`, keeps the value of such a subquery as far out as its variables allow: in any correlated subquery, a `LATERAL` or a recursive term. It runs when a row first needs it.
One that an `EXISTS` would run before its rows runs before the whole query, so that there can be a join. Its errors still wait for a row that needs it.

## Test
`sql/tests/engine/nested_subqueries.rs`.

## Cost
Such a subquery of an `EXISTS` is read, and locked, even if the outer query has no rows.

## It first made planning exponential
It asked `Plan::reads_tables` of every subquery, and that went through each nested one twice. Sixty levels never finished, as `nesting_and_long_lists_cost_no_more_than_their_text` showed. That is now one pass.

## It first raised needless errors
A tester of this fix found that, turns-5. The join tests its inner rows with no outer one, so `1000 / count(*)` over an empty table failed. Now only a subquery that compares and aggregates is moved out.
Any other runs once, when a row needs it, and its `EXISTS` runs for each row.
