# Listed "differences" wrote or answered wrongly

## How it showed

Two equal aggregates over a writer ran it half as often. A cascade deleted the row that the same statement reported inserted. A
`record` of 10.49 was read as the integer 10. A subquery's error was raised, and caught by a handler, though no row needed it. The
entries on cursors, conditions, whole rows and sequences have files of their own.

## Cause

Each was a shortcut that the page of differences disclosed.

## Fix

Volatile aggregates are not merged. When one write may set off a foreign key's action on a table that another writes, they run in
PostgreSQL's order and the new rows are checked again at the end. A PL/pgSQL function's record must have the caller's types. A
subquery that fails on its data is replaced by an expression that raises its error where a row needs it.

## Test

`sql/row_order.slt` and `sql/meanings.slt`. The cases that these come from gave wrong answers on the release before.

## Cost

Such a write goes row by row, and one that does checks foreign keys with actions twice. Not measured.
