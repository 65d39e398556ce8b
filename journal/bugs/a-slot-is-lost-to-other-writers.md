# A slot was lost through no fault of its own

## How it showed
A slot that was over 5 s behind got 55000, though its own tables had hardly changed, in three ways: it had never been read, and another publication's table filled the node;
changes of schema filled it; or a partition was unavailable, so that no reader could advance while the others went on committing.

## Cause
A slot that has never been read counted for every publication. Changes of schema have no table, so the whole outbox was trimmed for them. A node took the age of an event for its reader's lag.

## Fix
- Such a slot is lost only once every publication has missed something. Until then its reader finds out, by the publications that it names.
- Events that every reader needs are never dropped, and have a limit of their own (`feed/shared.rs`). Rights and temporary objects, which any role can change, are left out of them.
  With no slot, a writer over that limit waits up to 10 s for the next trim.
- Partition 0's primary asks every partition each second how far it holds the feed up. While one does, or does not answer, it tells all nodes to drop nothing (`feed/delays.rs`).
  A node that cannot reach partition 0 drops nothing either.

## Test
`only_the_slots_of_the_tables_that_fill_a_node_are_lost`, `changes_of_schema_cost_no_slot_its_place`, `changes_of_schema_wait_for_room_in_a_feed_that_has_no_slot` and `an_unavailable_partition_costs_no_slot_its_place`, in `server/tests/feed.rs`. All fail without the fix.

## Cost
Availability. A stalled slot can have changes of schema refused with 54000 until it is dropped. If a node's feed fills while a partition is unavailable, writes to published tables on that node wait,
and fail with 53200. Outboxes can take half of `--max-feed-bytes` more. While there is a slot, each partition gets one more request a second. The rows that note sizes and the two requests need cluster version 3.
