# One large update leaves a gap

## How it showed

A tester of the archive, archive-1: one `UPDATE` left a gap in a healthy archive. So did a restart in an outage (listed-15).

## Cause

Backlogs were dropped at any tick that found them over a shard's share of the limit. One of over 4 MB was neither logged, replayed nor sent.

## Fix

The limit is the node's, and applies only in an outage or to a backlog that has stalled for a minute. Otherwise backlogs may take half of the memory, or keep it short for 20 s. Checkpoints and transfers carry the whole backlog in slices, and a replay keeps a quarter of the memory.

## Tests and cost

`archive/backlogs.rs`. Moves and checkpoints take longer by their backlog.

## Writers that outrun the store

From an eighth of the memory, the answer to a commit of over about 256 kB waits until the store has caught up or is away. Payments do not, so a store that is slower than they are still gets a gap. The test is `bulk_writers_wait_for_a_store_that_they_outrun`.
