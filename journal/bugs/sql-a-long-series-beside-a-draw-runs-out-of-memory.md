# A long series beside a draw ran out of memory

## How it showed

`SELECT nextval('s'), generate_series(1, 5000000)` failed with 53200 on a node of 1 GiB, and so did a longer series under `LIMIT 3`. Both had worked.

## Cause

To [draw once more after a set's last row](sql-numbers-drawn-early-or-not-skipped.md), the set was made into an array. And the draws came between the series and its limit.

## Fix

A lone series stays a series, which has one row for the further draw. That alone did not mend the limit, since rows that wait for a draw are
collected first. So under its own `LIMIT` or `OFFSET` a series gets no further draw.

## Test

`sql/long_series.slt`. The five million rows were tried by hand.

## Cost

Such a limited query skips fewer numbers than PostgreSQL's, as it did before. That is a known issue.

## Still open

`SELECT * FROM (SELECT nextval('s'), generate_series(1, 1000000000)) q LIMIT 2` fails with 53200, as it does in 0.2. No fix has been tried.
`an-outer-limit-does-not-cut-a-series-beside-a-draw` in [`volatile-calls.sql`](../../tests/known-issues/cases/volatile-calls.sql) shows it.
