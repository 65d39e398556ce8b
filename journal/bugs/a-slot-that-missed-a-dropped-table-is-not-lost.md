# A slot that had missed rows of a dropped table was not shown as lost

## How it showed
Reading gave 55000 every time, while `wal_status` stayed `reserved` and the slot went on holding events.

## Cause
Lost slots were found by the current schema, which no longer has the table.

## Fix
A stream that finds events missing marks its slot. That left it unmarked until it was read, so retention now goes through the changes of schema since a slot's position, and asks
which publications a table was in when its events were dropped.

## Test
`a_slot_that_has_missed_rows_of_a_dropped_table_is_lost`, in `server/tests/feed.rs`. The same steps were seen to fail without the fix.

## Cost
For each slot that is behind some dropped events, a snapshot and a read of partition 0's outbox every 2 s.
