# A migration that had caught `duplicate_column` failed for any new column of that name

Found by an earlier tester; it was among the known issues.

## How it showed

Another client made an unrelated table with a column `x`, and the block got `40001`.

## Cause

The error was matched to the catalog by the words of its message.

## Fix

The statement's [reads](../recording-reads-of-the-schema.md) have the relation, so the message is not used. The same goes for a column's `IF EXISTS` and `IF NOT EXISTS`.

## Test

`sql/tests/engine/serial_order.rs`: `a_block_outlasts_changes_that_make_no_difference_to_it`.

## Cost

None.
