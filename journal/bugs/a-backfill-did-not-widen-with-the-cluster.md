# A backfill did not widen with the cluster

## How it showed

On 200 machines, with 3,200 partitions, an index on 4 million rows had not been built after 200 s.

## Cause

A backfill went through four partitions at a time, whatever the cluster's size: 800 commits one after another, each with about a thousand participants.

## Fix

One partition at a time for every four nodes, at least 4 and at most 64. Nothing changes below 20 nodes, and 200 get 50.

One for each node was the other option. But a third of Kestrel's ledger has one account, so the partition of those entries takes part in every batch, and its payments would queue
behind them all. Both numbers are reasoned, not tuned.

## Test

`a_backfill_widens_with_a_large_cluster_up_to_a_bound`, in `postgres/src/dispatch/backfill.rs`, holds only the formula.
By hand, 32 nodes on 8 shared cores built a complete index of 90,000 rows, eight partitions at a time. Cores are the limit there: 1.9 s, against 1.7 s before, in one run each.

## Cost

More rows are locked at once, and the partition of a very common value gets its entries faster. Neither that nor the gain has been measured on many machines.
