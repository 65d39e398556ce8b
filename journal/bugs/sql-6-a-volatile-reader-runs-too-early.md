# A volatile function that only reads was run before the statement's writes

## How it showed

`RETURNING (SELECT balance_of(1))` gave the old balance, a duplicate check in `WITH` let two rows in, and a spending limit in
`MERGE` was passed.

## Cause

Subqueries and queries of `WITH` were run first unless they had effects. `MERGE` chose every row's clause before it wrote any.

## Fix

`Effects::depends_on_time` also holds for a volatile call that reads a table which the statement may change. A `MERGE` with
several clauses whose calls could tell runs them all for one row before the next.

## Test

`sql/row_order.slt`. The cases that these come from gave wrong answers on the release before.

## Cost

Such statements go row by row. Not measured.
