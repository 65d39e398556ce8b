# Four rare queries called a function that writes more or less often than PostgreSQL

## How it showed, and why

- A subquery that takes nothing from any row ran once for its own query. If that is correlated, lateral or recursive, it was once for each
  outer row, and in PostgreSQL once in all.
- As a window function, a user's aggregate is folded anew for each row's frame, so a transition function that writes did so again.
- At its commit, PostgreSQL runs a held cursor that can scroll again from its start, so it pays twice for the rows that were fetched. Here it was once.
- Beside a set-returning function, PostgreSQL works out the rest of the select list once more after each set's last row.

## Fix

Each is refused with 0A000. The cursor is refused by its commit, which rolls back, and only if it has been fetched from. The others are refused
when they are planned. To copy the last two would repeat payments.

`nextval` beside a set is common, and is still served. PostgreSQL only wastes a number there, as
[we now do too](sql-numbers-drawn-early-or-not-skipped.md).

## Test

`calls_that_postgresql_would_make_more_or_less_often_are_refused` in `tests/sql.rs`.

## Cost

A few queries that had the right answer are refused too, such as the subquery under a single outer row.
