# A NULL row became a row of NULLs, and the reverse

## How it showed

A `BEFORE` trigger that returned an unset `%ROWTYPE` variable overwrote the row with NULLs. `count(t)` missed a matched row of
NULLs in an outer join. A whole row in a `CHECK` or a `WHEN` kept its old columns.

## Cause

Neither a record variable nor the optional side of a join could tell the two apart. Only items of `FROM` followed their table's
columns.

## Fix

A record carries a flag that it is set. The optional side of a join has a marker: a key's column, or an added one. Checks and
conditions bind a whole row as views do, and an update tests the checks whose bound expression reads an assigned column. Indexes,
generated columns and partition keys keep the old columns, by which their values were stored.

## Test

`sql/row_variables.slt`. The same statements gave wrong answers on the release before.

## Cost

Assigning or returning a whole row takes two more operators. Not measured.
