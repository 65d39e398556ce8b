# Open: a lost transaction undoes a `setval` backwards, and `FOR UPDATE` returns rows that its transaction has changed since

Both are in [`sql-differences.sql`](../../tests/known-issues/cases/sql-differences.sql).

## `setval`

A `setval` backwards [outlasts rollbacks and errors](sql-a-rollback-undoes-setval.md), but not a transaction that is canceled, aborted by the
server or disconnected. The sequence then goes on from its higher number: a gap, never a repeat.

- Such a transaction has lost its locks. To repeat the `setval` later is worse than the bug: others draw from the old counter in
  between, and those numbers would be given twice.
- A counter that is lowered outside any transaction has the same fault, since other nodes hold blocks of its numbers.

## `FOR UPDATE` in a loop or a cursor

PostgreSQL locks each row as it is fetched, and leaves out one that the transaction itself has changed by then. A loop fetches 10
rows and then 50 at a time, so there it depends on the row's position. Here the rows are those of the opening, as without the clause.

- Refusing after any write to the table would refuse the usual loop, which updates its current row.
- What is left is to carry each row's key to the fetch, as `SKIP LOCKED` does, and ask its partition whether it has changed.
