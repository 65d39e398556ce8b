# A slot that had missed rows of a dropped table was not shown as lost

## How it showed
Reading gave 55000 every time, while `wal_status` stayed `reserved` and the slot went on holding events.

## Cause
Lost slots were found by the current schema, which no longer has the table.

## Fix
A stream that finds events missing marks its slot. Left: until somebody reads it, such a slot is not shown as lost.

## Test
`a_slot_that_has_missed_rows_of_a_dropped_table_is_lost`, in `server/tests/feed.rs`. The same steps were seen to fail without the fix.

## Cost
None.
