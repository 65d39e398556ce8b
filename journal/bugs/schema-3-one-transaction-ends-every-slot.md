# One transaction ended every slot, and expiry then deleted what was never delivered

## How it showed
One large `UPDATE` of a table that no slot read, or large comments from a role with no rights, gave 55000 to a consumer that kept up. Later rows then expired, and were
in neither the table nor the feed. Also known-3 and promises-7.

## Cause
A node over `--max-feed-bytes` dropped events however new they were, and went on dropping while it was still deleting the last lot. Expiry ignored a lost slot.

## Fix
- A transaction whose events take over half of the limit on one node is refused with 54000.
- No event is dropped in its first 5 s. Memory stays bounded because writers of events wait while the node is over the limit, or later for small ones (`big-commits-stall-published-payments.md`).
- What is dropped is the older half of the tables that take most (`feed/overflow.rs`). Each partition notes how far, so a slot that reads other tables goes on however
  far behind it is. Changes of schema are needed by all, so only if they take most is an outbox trimmed whole. Comments are left out of them.
- A lost slot holds back expiry until it is dropped, also for the tables whose deletes cascade into its own.

## Test
`other_writers_cost_no_slot_its_place`, `only_the_slots_of_the_tables_that_fill_a_node_are_lost` and `what_a_lost_slot_has_missed_does_not_expire_until_it_is_dropped`, in `server/tests/feed.rs`. All fail without the fix.

## Cost
Big writes to published tables must be made in batches while there is a slot. Writers that make more than the limit in 5 s are slowed to about that rate. The outboxes
can take over twice the limit for a few seconds. A lost slot that nobody drops lets its tables grow. A node that is over its limit reads all its events for each drop.
The notes of dropped tables and `TrimAndList` are new, so until cluster version 3 outboxes are trimmed whole. Speed was not measured.
