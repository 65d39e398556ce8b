# One transaction ended every slot, and expiry then deleted what was never delivered

## How it showed
One large `UPDATE` of a table that no slot read, or large comments from a role with no rights, gave 55000 to a consumer that kept up. Later rows then expired, and were
in neither the table nor the feed. Also known-3 and promises-7.

## Cause
A node over `--max-feed-bytes` dropped events however new they were, and went on dropping while it was still deleting the last lot. Expiry ignored a lost slot.

## Fix
- A transaction whose events take over half of the limit on one node is refused with 54000.
- No event is dropped in its first 5 s. Memory stays bounded because writers of events wait while the node is over the limit, or twice that for small ones.
- A lost slot holds back expiry until it is dropped, also for the tables whose deletes cascade into its own.

## Test
`other_writers_cost_no_slot_its_place` and `what_a_lost_slot_has_missed_does_not_expire_until_it_is_dropped`, in `server/tests/feed.rs`. Both fail without the fix.

## Cost
Big writes to published tables must be made in batches, even with no slot. Writers that make more than the limit in 5 s are slowed to about that rate. The outboxes
can take over twice the limit for a few seconds. A lost slot that nobody drops lets its tables grow. No format changes. Speed was not measured.
