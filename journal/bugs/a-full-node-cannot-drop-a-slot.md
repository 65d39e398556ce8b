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

## Attack
A sweep of a published table took a full node far past its limit, as in 0.3, because each deleted row stays in an outbox until the next trim.
Now it waits after each transaction, for a second at most, while the node's events take over a quarter of its free memory and a sixteenth of `--max-feed-bytes`.
Three nodes with a limit of 128 MiB expired 18,000 rows of 4 KB, in a development build on a busy machine, three times each:

| | Worst node's peak, MiB | Seconds |
|---|---|---|
| Before | 180, 186, 217 | 9 to 12 |
| Waiting only once the node is full (one run) | 150 | 12 |
| **Waiting by free memory** | 142, 142, 143 | 24 to 25 |

So it still passes the limit, by less. The wait is bounded so that other writers' events cannot stop expiry.
`a_node_with_little_memory_has_room_for_events_only_after_a_trim` tests the threshold; no test holds the sweeper to it.

Updates of an indexed column use up the 8 MiB even if no row grows, since the old entry is in another partition's batch. A `DELETE` with `SET NULL` is then refused again.
Crediting deletes was not tried: one that rolls back would renew the allowance without end.
