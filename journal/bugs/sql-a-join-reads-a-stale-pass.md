# A big join in a function lost rows

## How it showed

A tester of queries, queries-1: it counted 13,026 of 120,000 rows.

## Cause

A piece that is sent no parcels never had its pass set, and read what an earlier statement had left in that slot.

## Fix

A repartitioned plan sets all its passes as it starts, whatever its routes.

## Test

`a_join_ignores_what_earlier_statements_left_in_its_variables`.

## Cost

One walk of the plan for each repartitioned run.
