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
- A second was built and not kept. A block that set a committed sequence back did so at once in a transaction of its own, as PostgreSQL in effect does.
  That mended the case, kept no locks, and let a fixture's inserts and `setval` commit together. But it too was worse than the gap:
  - It gave numbers twice. A statement called `setval(s, 5)`, another session drew 6 and 7, and a change of schema had the statement run again unseen.
    Its second `setval` took effect too, so 6 and 7 were given again. To remember the first would not do, since the next run may ask for another value.
  - After `GRANT`, `COMMENT` or a rename of the sequence in the same block, the inner transaction waited for the block's lock, and the block for it, until a timeout. No probe sees that wait.
  - It still left the gap if the block had first set the sequence forward.

## `FOR UPDATE` in a loop or a cursor

Most such queries [leave out a row that has changed](sql-a-locking-cursor-returns-changed-rows.md). These do not:

- An update that adds 0 to a counter records no write unless the row is locked `FOR UPDATE`, and a reference table's writes carry no command id that outlasts a statement. So only
  the values can be compared there, and a row whose values are the same is returned. Recording an empty addition would change what is prepared and replicated.
- If the clause is under grouping, `DISTINCT`, a set operation other than `UNION ALL` or a window in `WITH`, or in a subquery within an expression, no result carries the locked rows.
  Most of these take all their rows at the first fetch in PostgreSQL, and [a write before that is refused](sql-a-cursor-misses-changes-to-its-tables.md), unless the query has another clause whose rows are checked.
  A later write was missed. Since 0.6 each fetch that PostgreSQL would lock a row for [is refused](remainders-that-gave-other-answers.md#locking-cursors) after one.

[The other](sql-more-locking-cursors-return-changed-rows.md) [forms](sql-locking-cursors-under-unions-and-windows.md) are skipped or refused.
