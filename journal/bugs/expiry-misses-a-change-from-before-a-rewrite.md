# Expiry deleted rows whose changes from before a rewrite had not been delivered

## How it showed
Rows were inserted into a published table whose slot had stalled. After `ALTER id TYPE numeric`, or after the primary key was dropped, a trigger of expiry deleted them all. Had the slot then been lost, they would have been nowhere.

## Cause
[The search for undelivered changes](expiry-deletes-undelivered-rows-indirectly.md) goes by a row's key and partition. A rewrite can change both, and its copies are no events.

## Fix
The search also goes through partition 0's events, where a rewrite is a change of schema. Until the slots have acknowledged that, every row of the table counts as undelivered.

## Test
`a_trigger_of_expiry_deletes_nothing_that_is_undelivered_under_an_older_key` in `server/tests/feed.rs`, which fails without the fix.

## Cost
One more search for each statement of a cascade or trigger that deletes published rows. Those rows also wait while partition 0 has dropped unacknowledged changes of their table, or their slot is over 262,144 events behind there.
