# A new label aborted every open block on a table with such a column

## How it showed

Found by a tester of restores and the schema, restores-2 of 0.7. `ALTER TYPE … ADD VALUE` failed 10 of 10 open payments that had not touched the column. Release 0.6 commits them.

## Cause

Any change of a type redefined all that is made of it, tables included.

## Fix

An enum that has only gained labels redefines itself and its other users, but no table. `enum_range` and its like now rely on the type itself. A block that has had a value refused already relied on the table as an object.

## Test

`serial_order::a_new_label_fails_only_the_blocks_that_have_seen_its_absence`.

## Cost

None. The tester's other new aborts stay, as the manual has them: for a type's new name, a domain's new default and a table's new owner.
