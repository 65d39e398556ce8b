# Open: a rollback undoes a `setval` backwards, and `FOR UPDATE` returns rows that its transaction has changed since

Both are in [`sql-differences.sql`](../../tests/known-issues/cases/sql-differences.sql). Neither fix below has been built.

## `setval`

Setting a sequence back takes a new counter, which is a change of schema, so a rollback restores the old one. The sequence then
goes on from its higher number: a gap, never a repeat.

- Refusing it in a block would break the fixtures of Django and Rails.
- Repeating the `setval` after the rollback is worse than the bug. Others draw from the old counter in between, and those numbers
  would be given twice.
- What is left is a counter that can be lowered outside its transaction. That is a new log record, and hidden retries must not see it.

## `FOR UPDATE` in a loop or a cursor

PostgreSQL locks each row as it is fetched, and leaves out one that the transaction itself has changed by then. A loop fetches 10
rows and then 50 at a time, so there it depends on the row's position. Here the rows are those of the opening, as without the clause.

- Refusing after any write to the table would refuse the usual loop, which updates its current row.
- What is left is to carry each row's key to the fetch, as `SKIP LOCKED` does, and ask its partition whether it has changed.
