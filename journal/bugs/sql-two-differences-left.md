# Open: a lost transaction undoes a `setval` backwards, and some locking cursors return rows that their transaction has changed since

Both are in [`sql-differences.sql`](../../tests/known-issues/cases/sql-differences.sql).

## `setval`

A `setval` backwards [outlasts rollbacks and errors](sql-a-rollback-undoes-setval.md), but not a transaction that is canceled, aborted by the
server or disconnected. The sequence then goes on from its higher number: a gap, never a repeat.

- Such a transaction has lost its locks. To repeat the `setval` later is worse than the bug: others draw from the old counter in
  between, and those numbers would be given twice.
- A counter that is lowered outside any transaction has the same fault, since other nodes hold blocks of its numbers.

## `FOR UPDATE` in a loop or a cursor

Most such queries [leave out a row that has changed](sql-a-locking-cursor-returns-changed-rows.md). These do not:

- After an update that changes no value, the row is returned. Rows have no versions to tell it by.
- `FOR KEY SHARE` does not lock the other columns, so they cannot be compared without holding up their writers.
- With the clause only in a materialized `WITH` query or in a subquery that is sorted or joined, one locked row is not one result.
  The check would have to be made within the plan, where a cursor cannot be suspended. That has not been built.
