# A full node refused what would have freed it

## How it showed
A lost slot stopped expiry, and the nodes filled. Dropping the slot then failed with `53200`, and so did reading or advancing any slot.

## Cause
Three rules took work that frees memory for work that adds to it.
- A slot's user holds an advisory lock, which is a new row.
- A full node gave up every snapshot after 10 seconds, even one that kept no old row. So a subscriber's first copy, which expiry waits for, could not finish.
- Any new key was refused. That stopped a delete whose `SET NULL` moves an index entry, an update of an indexed expiry time, and a sweep whose trigger adds up what goes.

## Fix
- A slot's lock is exempt. Only roles with `REPLICATION` take one, and there are at most 256 slots.
- Snapshots go only by `limit_pins`, which already lets them keep no more than 16 MiB of old rows on a full node.
- A new key from an update or a sweep is sent as `Verb::Reinsert`. Those may use the first 8 MiB of the 16 by which a full node lets rows grow, less the keys that the same batch deletes.

Letting every small insert use that allowance would need no new verb. But the refused inserts of an ordinary load would use it up at once, and payments' balances could then not grow.

## Test
`a_full_node_lets_its_slots_be_read_advanced_and_dropped` and `a_full_node_does_whatever_frees_memory` in `server/tests/limits.rs`. Both fail without the fix.

## Cost
An update that is not made in place reads the cluster version. A full node may keep 16 MiB of old rows for longer.

## What is left
A `DELETE` holds its rows until it ends, so on a full node it must go in batches of a few megabytes. The allowance is renewed only when the node has had room again.
A trigger that inserts rows still fails a client's `DELETE` there.

A sweep of a published table still takes a full node past its limit, as in 0.3, probably because each deleted row stays in an outbox until the next trim.
With a limit of 128 MiB and rows of 4 KB that all expired at once, the worst of three nodes peaked at 198 MB (204 in 0.3), and at 130 without a publication; one run each, in a development build.
Pacing sweeps by the outboxes' size has not been tried.
