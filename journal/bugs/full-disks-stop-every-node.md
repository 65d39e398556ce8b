# Disks that filled stopped every node, for good

## How it showed

Four nodes had 400 MB of disk each, and the rows grew. Three exited together, with no write refused first, and did not start again.

## Cause

Nothing looked at the disk. Equal nodes fill at the same moment, so failing over was no answer.

## Options

- **Refuse below some free space.** The log grows to twice its rows and more, by updates alone, so any fixed reserve is too small for a big node. And it reuses its own files, so free space can stay low with nothing wrong. Not built.
- **Turn the disk into a capacity for rows.** Chosen. All that a full memory sets off then follows: the backup has its primary refuse, the node sheds replicas, and none is moved to it.

## Fix

The log may use its own files and the free space, less three segments. A quarter of that is the capacity (`process/disk_space.rs`). If the rows grow all the same, as by a failover,
checkpoints come sooner and up to twice as fast, so that the log still fits (`log/checkpoint.rs`). A transaction that is too big for what is left fails before it prepares.

The same four nodes refused rows with 53100 at 90 MB each, and restarted in 1.4 s. Once the disks were enlarged, payments resumed with no restart.

## Test

`disks_that_are_nearly_full_refuse_new_rows_and_hold_all_else`, in `server/tests/limits.rs`. It was not run without the fix.

## Cost

Five system calls a second. A node refuses rows while half of its disk may still be free.

## A stalled feed

A reviewer of the known issues noted that its events were bounded only by `--max-feed-bytes` (listed-36). They are now also held to an eighth of the log's room, so on a small disk a stalled consumer loses its slot sooner.
`a_stalled_consumer_loses_its_slot_before_its_events_fill_the_disk` was seen to fail.
