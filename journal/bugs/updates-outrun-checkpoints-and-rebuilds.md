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

If checkpoints still fall behind, writers wait: once the log has taken five twelfths of the disk's room beside the rows, a primary sequences nothing and a backup takes no records, until the oldest replicas are checkpointed.
A group is cut to what its segment can hold, so a large one wastes no space.

`disks_that_are_nearly_full_refuse_new_rows_and_hold_all_else` then failed one run in three. The first guess was those wasted ends, but cutting the groups did not help.
The rows had reached 36 MB where 16 were allowed, since the disk's room was worked out only by the clock. It now also is whenever the node has logged a thirty-second of its disk.

## Tests

`checkpoints_keep_up_with_bulk_updates` and `updates_during_a_slow_rebuild_do_not_pile_up`, in `replication/tests/versions/rebuilds.rs`.
Their first drafts failed with and without the fix. Their writers now wait for each commit, as clients do, and the first has one node and longer pauses.
`writes_wait_while_a_log_has_no_room_for_more_than_its_checkpoints` was seen to fail too.
Without the fix the first two's logs grow to 300 and 237 MB, where 136 are allowed.

## Cost

A rebuild or a move under heavy writes may pass `--rebuild-rate`, and writes may wait for a rebuild.

## Very large updates in a rebuild

Found by a tester of the fixes, guards-4. Four clients that updated 50 MB at a time during a rebuild filled a survivor's disk of 1 GiB.
`judge_room` left out the replicas that cannot be checkpointed, and those of other shards, though any of them holds back the whole log. It now goes by the node's oldest redo point.
`other_partitions_wait_while_a_rebuild_pins_a_full_log` was seen to fail, with a log of 133 MB where 67 are allowed.
The cost is that all of a node's writers may wait for a rebuild, once the log has taken over half of its disk.

A disk that fills all the same [no longer stops its node](a-full-disk-stops-its-node-for-good.md).
