# Updates outran checkpoints and rebuilds, and filled the disks

Found by a tester of recovery: recovery-1 and recovery-2.

## How it showed

Eight large `UPDATE`s filled disks of five times the rows, and the nodes could not start again. So did small updates during a rebuild at 1 MB a second.

## Cause

A turn checkpointed at most 1 MiB, and forgot the rest of its debt. And until a new replica has its rows, every record is kept and no log is trimmed, with no bound.

## Fix

The debt is carried over, and a log that is past its limit is checkpointed without waiting for more writes (`log/checkpoint.rs`).
A copy that retains too much ignores `--rebuild-rate`. At twice that, writes wait until their new backup is complete (`replica/transfer.rs`).
The first attempt went only by the primary's tail, and the test's log still grew to 237 MB. So a transfer also goes by what its node has logged since it began.

## Tests

`checkpoints_keep_up_with_bulk_updates` and `updates_during_a_slow_rebuild_do_not_pile_up`, in `replication/tests/versions/rebuilds.rs`.
Their first drafts failed with and without the fix. Their writers now wait for each commit, as clients do, and the first has one node and longer pauses.
Without the fix their logs grow to 300 and 237 MB, where 136 are allowed.

## Cost

A rebuild or a move under heavy writes may pass `--rebuild-rate`, and writes may wait for a rebuild.

## What is left

Writers do not wait for free space as such, nor for a learner on a narrow network. The unused ends of segments are not counted. A node whose log has filled its disk still needs a larger one.
