# A snapshot's definer reads a renamed column

Found by a tester of the pauses of expiry and of lent rights, as a lead.

## How it showed
A column was renamed, and a harmless one was given its name. In an open snapshot, a `SECURITY DEFINER` function went on showing the old column to its caller. So it did for a dropped column, and for a renamed table.

## Cause
A function's text is bound by the snapshot's schema. Only a relation or a routine whose name had passed to another counted as replaced.

## Fix
So does a relation that has lost its name, or a column's (`renamed_by` in `access/lending.rs`). Borrowed rights get `40001` for it. A view is bound to its columns, and is not affected.

## Test
Five more cases in `borrowed_rights_reach_nothing_that_has_been_replaced`.

## Cost
The function is refused even if it reads only the relation's other columns.
