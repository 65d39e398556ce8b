# A big transaction is refused on a roomy disk

## How it showed

A node of eight cores had room for 70 MB of open transactions, and refused one of 25 MB with 53100, since its rows were in one partition.
By the same arithmetic, 32 cores with 28 GB free would refuse 110 MB.

## Cause

Each shard was allowed an equal part of the room, whatever the others held.

## Options

| Option | Against |
|---|---|
| Allow each shard all of the room | A load into every partition would fill the disk, and stop the node |
| Grant each what the others last reported that they leave | All can grow at once between two reports |
| **One count for the node** | An atomic addition as a transaction of over 16 MB grows |

## Fix

A shard raises its part of a `Tally` as it checks, and sets it anew five times a second (`sql/src/full.rs`).

## Test

`one_core_may_use_all_the_disks_room_for_transactions_that_the_others_leave`, in `server/tests/limits.rs`. Without the fix the 25 MB never fit.

## Cost

Each shard visits its branches five times a second. A transaction that has ended counts against other shards for up to 0.2 s more.
