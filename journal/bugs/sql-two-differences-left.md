# Open: a rollback undoes a `setval` backwards, and some locking cursors return rows that their transaction has changed since

Both are in [`sql-differences.sql`](../../tests/known-issues/cases/sql-differences.sql).

## `setval`

Setting a sequence back takes a new counter, which is a change of schema, so a rollback restores the old one. The sequence then
goes on from its higher number: a gap, never a repeat.

- Refusing it in a block would break the fixtures of Django and Rails.
- Repeating the `setval` after the rollback is worse than the bug. Others draw from the old counter in between, and those numbers
  would be given twice.
- A counter that is lowered outside its transaction has the same fault, since other nodes hold blocks of its numbers.
- One fix was built and undone (9902c70). The transaction noted which counter replaced which, and `ROLLBACK` went back to its start
  as to a savepoint, put the last counter in again and committed only that. It was worse than the gap:
  - It gave a number twice. After `setval(s, 1); SAVEPOINT a; setval(s, 10); ROLLBACK TO a`, `nextval` gave 11, and after `ROLLBACK`
    11 again. The end of `sql/sequences.slt` now guards against that.
  - A failed block kept all its locks, those of rows too, until its client ended it.
  - From reading: the notes outlived an attempt that was run again unseen, so the next could start with a `setval` that it never made.
  - It still left the gap after a cancel, an abort or a disconnection.

## `FOR UPDATE` in a loop or a cursor

Most such queries [leave out a row that has changed](sql-a-locking-cursor-returns-changed-rows.md). These do not:

- After an update that changes no value, the row is returned. Rows have no versions to tell it by.
- `FOR KEY SHARE` does not lock the other columns, so they cannot be compared without holding up their writers.
- With the clause only in a materialized `WITH` query or in a subquery that is sorted or joined, one locked row is not one result.
  The check would have to be made within the plan, where a cursor cannot be suspended. That has not been built.
  Such a query is not checked at all, even if it has a clause of its own too.
