# An unused argument raised its error

## How it showed

`first_of(a, 1 / a)` failed, though the body is only `a`.

## Cause

The body [took the place of its call](sql-values-and-unused-arguments.md) only for a volatile argument.

## Fix

It now does so too for an argument that may fail for some row, and beside an aggregate.
Views have [since been fixed](sql-a-view-skips-the-right-to-an-inlined-function.md).
So were a `CHECK` and a trigger's condition. An index, a generated column and a partition key put such an argument into the body that they have recorded, and `ON CONFLICT`
does the same to match them. So no other call has to be kept for an index. No stored value changes, since only errors are spared.
A `CHECK` still makes the call if a quoted body names a user's type, which would depend on the search path.
A subquery, an argument over variables or aggregates, a call in `FROM` and a function that returns a table's row were mended later.
A body in `FROM` also keeps the name of its `OUT` parameter, which it had lost beside a volatile argument. A table's row in `FROM` still needs a call, since views note its columns by that.

At first an unused argument was dropped as the call was bound, so an ungrouped column in it gave no `42803`. It now stays in a
branch that is never taken, until the optimizer drops that.

## Test

`sql/call_order.slt`, `sql/unused_stored_arguments.slt` and `sql/unused_arguments.slt`.

## Cost

Planning such a call binds the body once more. A node of 0.2 still raises the error.
