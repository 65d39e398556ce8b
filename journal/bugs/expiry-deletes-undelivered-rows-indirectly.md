# Expiry's triggers and cascades deleted rows that no slot had been sent

## How it showed
A trigger on an expiring table deleted rows of a published one whose slot had stalled. So did a cascade, if the child had changed after its parent was found. Had the slot then been lost, those rows would have been nowhere.

## Cause
A sweep waited for the slots only as to the rows that it had found itself.

## Fix
Whenever a sweep deletes any other row of a published table, it reads the slots, and looks in that row's outbox for a change that one has not acknowledged (`execute/delivery.rs`). The row is locked by then.
If there is one, or a slot is lost, the transaction fails, and the expired row waits for the next sweep. Each such delete is now marked as expiry's in its own event, so `publish_expiry` does not depend on a first event.

## Test
`a_trigger_of_expiry_deletes_nothing_that_is_undelivered` and `a_cascade_of_expiry_spares_a_row_that_has_changed_since_its_parent_was_found`, in `server/tests/feed.rs`. Both fail without the fix.

## Cost
A round trip to partition 0, and a search of the unacknowledged events, for each statement of a cascade or trigger that deletes published rows. Rows that wait are counted in `failed`. They also wait while
their slot is over 262,144 events behind in their partition. The request and the event are new, and need cluster version 3.

## What failed
Holding the expired rows until the slots of all tables had passed the time at which they were found. That misses a change made afterwards, as it did for cascades.
At first the search missed changes from before a split, which stay in the parent's outbox. It now goes through those too.
