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

## A learner on a narrow network

Writers did not wait for it, so its primary kept all that it lacked. That now counts as what is retained for a backup does, less half of the rows that have been sent, so a move slows its partition's writers and does not stop them.
`writers_wait_for_a_learner_on_a_narrow_link` was seen to fail.

A backup whose log is full also repeats its acknowledgement. By reasoning, two full nodes that had each lost one would otherwise wait for each other. No test shows that.

## What can grow faster than it is drained

| What | Its bound | Then |
|---|---|---|
| The log | The rows, and five twelfths of the rest of the disk | Writers wait |
| Rows | The memory limit, or a quarter of the disk | 53200 or 53100 |
| Records for a new backup or a learner | 16 MiB and a quarter of the shard's rows | Their partitions' writers wait |
| Records for a lost partner | 4 MiB, or half of the partition | It is rebuilt from rows |
| Records on their way to a follower | 2 MiB for a partition | They stay in the tail |
| Checkpoints that await the disk | [128 KiB for a node, and twice its other unsynced bytes](../background-bytes.md) | The checkpoint pauses |
| Records for the archive | A 16th of the memory limit | Bulk writers wait, and at last there is a gap |
| Events of the feed | Three times `--max-feed-bytes`, which is at most a 24th of the disk | Slots are lost, or writers wait |
| Open transactions' writes | A tenth of the free memory, or a 32nd of the limit | 53200 |
| Their locks | Four fifths of the free memory, or an eighth of the limit | 53200 |
| Statements, unread replies and portals | About half of the free memory | 53200 |
| Snapshots' old rows | Twice the free memory, and 16 MiB | The oldest is given up |
| Reports that wait | 256 for a shard | 40001 |
| The audit log, and damaged logs from earlier starts | None: an operator removes them | They lower the disk's room, as other files do |
