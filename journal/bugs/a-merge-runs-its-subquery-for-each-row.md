# `MERGE` ran a subquery for each row, and `ROLLUP` refused a stable function

Found by a tester of clients, callers-5 and callers-10.

## How it showed
A `MERGE` of 2,000 rows with an uncorrelated subquery in a clause took 7 s. A volatile one gave each row another value.
A `ROLLUP` over a `STABLE` function that reads a table got `0A000`.

## Cause
`MERGE` did not tell the binder that it has rows, so nothing was hoisted. Grouping sets took every user's function for volatile, as did `SET (a, b) = (SELECT …)`.

## Fix
Such a subquery runs once, when a row first needs it. The other two go by how a function was declared.

## Test
The last cases of `merge.slt` and `grouping_sets.slt`. Both were seen to fail.

## Cost
None.
