# `MERGE` and `RETURNING xmax` misjudged whether they read their target

## How it showed
Leads of a reviewer of 0.6. `MERGE … ON true` updated one row where PostgreSQL updated five, and `INSERT … RETURNING xmax` skipped the `SELECT` policies.

## Cause
A `MERGE` was taken to read its target always, and `xmax` never to, since it is made of no column.

## Fix
A `MERGE` gets its target's rows after its clauses are bound, and is under the `SELECT` privilege and policies only if those have named a column. `xmax` counts as naming one.

## Test
`sql/unread_targets.slt`.

## Cost
None.
