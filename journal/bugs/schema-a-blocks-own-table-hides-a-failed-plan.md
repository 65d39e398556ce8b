# A block forgot a missing table once a table of its own had gone

## How it showed
A block made a table, failed to fill it from `u`, which was missing, and undid or dropped its table. Another transaction made `u` and read rows that the block then wrote. Both committed.

## Cause
The statement is planned again under the old schema and the new, and failed in both for the block's own table. A client's statement always did so, and that of an `EXECUTE` [since it is kept likewise](schema-a-functions-own-error-fails-a-block.md).

## Fix
Its error is kept too. If the old schema no longer gives that, it counts as a read of the name in its message, or else of the whole schema.

## Test
`a_failed_plan_stays_read_when_a_table_of_the_blocks_own_has_gone`, in `engine`. It fails without the fix.

## Cost
Such a block can get a needless `40001`. No format changed.

A bad literal or parameter is found after planning, and [was mended later](schema-a-refused-value-is-no-read.md).
