# A cascade fired statement triggers with `UPDATE OF` that PostgreSQL skips

## How it showed

Where a statement and its cascades updated different columns of one table, the triggers for all those columns fired.

## Cause

PostgreSQL fires a table's `BEFORE` statement triggers only for the first of these updates, and its `AFTER` ones only for the last.

## Fix

A cascade marks the others as fired.

## Test

`sql/cascade_column_triggers.slt`.

## Cost

Each cascaded update looks through the triggers twice. Not measured. As in PostgreSQL, such a trigger may now miss a change of its column.

## What is left

The parts of a `WITH` still fire theirs, since they may run in another order than in PostgreSQL. See `tests/known-issues/cases/accepted-or-fired-anyway.sql`.
