# A long series beside a draw ran out of memory

## How it showed

`SELECT nextval('s'), generate_series(1, 5000000)` failed with 53200 on a node of 1 GiB, and so did a longer series under `LIMIT 3`. Both had worked.

## Cause

To [draw once more after a set's last row](sql-numbers-drawn-early-or-not-skipped.md), the set was made into an array. And the draws came between the series and its limit.

## Fix

A lone series stays a series, which has one row for the further draw. That alone did not mend the limit, since rows that wait for a draw were
collected first. A series whose rows are pulled now pauses after every 1,024, and beneath a draw it is made at the coordinator. So an outer query's `LIMIT` cuts it short too,
which it did not in 0.2. Under its own `LIMIT` or `OFFSET`, in a query that reads a table, a series gets no further draw, so that the limit still reaches the table.

## Test

`sql/long_series.slt` and `sql/draws_beside_sets.slt`. The five million rows were tried by hand.

## Cost

Such a limited query skips fewer numbers than PostgreSQL's, as it did before. That is a known issue.
