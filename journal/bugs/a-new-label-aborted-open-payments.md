# A new label aborted every open block on a table with such a column

## How it showed
Found by a tester of restores and the schema, restores-2 of 0.7. `ALTER TYPE … ADD VALUE` failed 10 of 10 open payments that had not touched the column. Release 0.6 commits them.

## Cause
Any change of a type redefined all that is made of it, tables included.

## Fix
A new label matters only to a block that has listed the labels, or has had a value refused. So it no longer redefines the type, but the list, which is an object of its own.

- `enum_range` and its like rely on that list, in whichever statement or function they are bound.
- A check's needs are not its statement's. So every stored definition that names one of those functions counts as redefined, and with it its table, domain or view.
- A block that has had a value refused relies on its types as objects, as it did on its tables.

The first try (847d1a1c) lacked the second rule, and a block committed a row that a check on the labels refuses. It also still failed blocks with a literal or a default of the enum.

## Test
`serial_order::a_new_label_fails_only_the_blocks_that_have_seen_its_absence`.

## Cost
All enums share the one list, so a block that has listed one's labels fails for a new label of another.
A block that has used a view which is made of the enum can still fail at its commit.
The tester's other new aborts stay, as the manual has them: for a type's new name, a domain's new default and a table's new owner.
