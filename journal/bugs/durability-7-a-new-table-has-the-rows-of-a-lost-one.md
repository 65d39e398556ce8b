# After the catalog was lost, a new table had an old table's rows

## How it showed

Both disks of partition 0 were lost, and the loss was accepted. A role with no rights made a table, and found 76 rows of somebody else's in it.

## Cause

The repair fell back to an older or empty catalog, which hands out the same spaces again, and cleared nothing.

## Fix

A repair that falls back locks and empties, in every partition, each space that the chosen catalog does not name. Sequences need nothing, since their counters are random.

## Test

`a_table_that_is_made_after_the_schema_was_lost_has_no_rows` in `restarts.rs`, which was seen to fail without the fix.

## Cost

A new op, since cluster version 3. The rows of lost tables, which nothing could name, are now deleted.
