# Equal arms of an `OR` were both called, and calls came in another order

## How it showed, and why

With a volatile `f`, beside PostgreSQL:

- `WHERE f() = 2 OR f() = 2` made twice the calls, and kept other rows. PostgreSQL takes a term that every arm has out of the `OR`.
- `SELECT f(), f() … ORDER BY 2, 1` or `GROUP BY 2, 1` called the second column first, since keys were worked out in their own order.
- `sum(f()) OVER (ORDER BY n DESC)` made its calls before the sort, and two such calls made theirs a column at a time.
- `SELECT (SELECT f(n)), (SELECT f(n)) … GROUP BY 1` gave 42803, since the second is not the key.

## Fix

`bind/factor.rs` takes common volatile terms out of an `OR` in `WHERE`, `ON` and `HAVING`. Other conditions are left as they were written.
Equal literals differ once they are parameters, so a statement that repeats a term with a call around an `OR` keeps its literals.

Volatile keys are worked out in the order of the select list. If all window calls with volatile arguments share an order, the rows are sorted first, and the arguments worked out a row at a time.
The twin of a subquery that is grouped by runs again, for the first row of each group.

## Test

`sql/volatile_terms_and_order.slt`, recorded from PostgreSQL.

## Cost

A statement that keeps its literals shares no plan with its like. A window over a volatile argument sorts once more. A twin keeps its columns' values for all the rows of a group.

## Still open

In these PostgreSQL's calls follow from its plan or its executor. The first is in [`volatile-calls.sql`](../../tests/known-issues/cases/volatile-calls.sql).

- It shares twin window calls if one is sorted by, and shows the first of two sorted twin sets in both columns if a draw stands beside them.
- It works out the arguments of `lag` and the like, or of a moving frame, each time that it needs them, and takes different windows in an order of its own.
- It shares equal subqueries that take nothing from the row in the arms of an `OR`. Here terms with literals are also both called if they are spelled differently, or the `OR` comes of `IN` or `NOT`.
- It runs a volatile subquery again within an expression, where here the key's value is used: `SELECT (SELECT f(n)) + 1 … GROUP BY (SELECT f(n))`. Under `ROLLUP`, a twin still gives 42803.
