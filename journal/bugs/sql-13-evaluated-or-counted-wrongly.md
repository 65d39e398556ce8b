# A check was skipped, a call doubled, and counts were wrong

## How it showed

`CHECK (expires > now())` was skipped when another column was updated. `(charge(1), 0) > (0, 0)` charged twice. `UPDATE … FROM`
rows of no columns counted a row thrice. `COPY` counted the rows that a trigger skipped.

## Cause

Updates tested only the checks on assigned columns. A comparison of rows copied its operands. A join was told by its width. The
connection counted the rows that it parsed.

## Fix

A check that is not immutable is tested by every update, under an escrow lock too. Volatile fields of rows are compared once each,
and only as far as is needed. Such a join gets a column. `COPY` adds up its pieces' tags.

## Test

`sql/row_order.slt` and `copy_counts_only_the_rows_that_it_stores`. The cases that these come from gave wrong answers on the
release before.

## Cost

One more expression for each update of a table with such a check. Not measured.
