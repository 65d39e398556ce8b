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

## On a deposed node
That schema came from a primary on the block's node, unconfirmed. A node that was paused, failed over, and then heard only the rows' primary took its old schema for the latest, and showed the new row.
Now the block's own partitions confirm the schema, with its locks, before a step shows anything (`Txn::catalog_after_step`).
`a_deposed_node_shows_a_block_no_row_that_came_with_a_table_that_it_missed`, in `engine`, fails without that.

It costs such a block one more round trip for each step if it has only one partition, and none if it has more. A `COMMIT` and a [bare write](../pipelined-writes.md), whose answer rests on the commit anyway, pay that only while a change is in doubt, or on a node that has no primary.

At first a separate transaction asked any partition on the block's node. But `nextval('s')`, `current_schema()`, a `regclass` or a caught error counts as a read of the catalog, so ordinary payments paid a round trip for each step, and waited 0.55 s for the failover of partitions that they did not use.
`a_block_that_has_read_the_catalog_needs_only_the_partitions_of_its_rows` and `a_read_of_the_catalog_costs_a_block_of_several_partitions_no_round_trip`, in `engine`, fail that way.
