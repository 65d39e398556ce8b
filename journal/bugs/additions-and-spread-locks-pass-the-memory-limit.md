# Batches of additions, or of locks, took nodes past their memory limit

Found by a tester of the core, ledger-3.

## How it showed
64 blocks that each added to 10,000 wallets took nodes of 256 MiB to 706. Blocks that only locked rows reached 337.

## Cause
An addition counted only its key, though its commit logs the whole row. And a branch of under 64 kB was neither counted nor refused, in each of a node's 85 partitions.

## Fix
`transaction/src/footprints.rs` counts every branch, and the rows that are added to. It weighs a transaction over all its branches on a shard. The tester's cases now peak at 179 and 248 MiB.

## Test
`budget::together::batches_of_additions` reached 528 MiB without the fix.

## Cost
Such batches get 53200 where they would have passed the limit: 60 of the 64. A shard adds up its branches every 5 ms while it has jobs.
