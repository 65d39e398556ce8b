# A block missed a table, and read a row that was written with it

## How it showed
A block found no `t` in `pg_class`, and its next statement waited for a row. The row's writer made `t` and committed. The block got the new row, and committed without writing.
So it went with `to_regclass`, and with a `42P01` before a rollback to a savepoint.

## Cause
Reads of the catalog were validated as each step began, and at the commit of a block that may have written. Nothing covered a change that came during the last step of any other block.

## Fix
Such a block's steps rely on the whole schema (`Run::note_relied_on`). So one is run again after any redefinition that came during it, and its reads of the catalog are validated then. It fails only if they are out of date.

## Test
`a_block_that_missed_a_table_does_not_read_what_was_written_with_it`, in `schema_changes`. It fails without the fix.

## Cost
In a block that has read the catalog, has not written and has no snapshot, a step may take one more round trip, and is run again for unrelated changes. No format changed.

## A block that has written
That was left to its commit, or a long `UPDATE` in a migration would be run again too. But it had been shown the new row by then, and could roll back.
Now each of its steps ends by repeating its catalog reads under the node's current schema, if that is newer. Only if they differ is the step run again, which fails the block as its next step would have.
`a_block_that_has_written_and_missed_a_table_does_not_read_what_was_written_with_it` fails without that.

It costs a round trip only while a change is in doubt, or on a node that has no primary. That schema comes from a primary on the block's node, so one that has been deposed unawares can still leave the check to the commit.
