# A machine that was put back with its memory was not noticed

## How it showed

Found by reading. A virtual machine that is reverted to a snapshot keeps its incarnation. As a primary it served stale reads, and wrote other records under the same ids. As a backup it could take over with a short log.

## Cause

All fencing relies on incarnations.

## Fix

On each new connection a follower tells its primary how far it is. A primary that hears of a record of its own epoch which it lacks drops its replica, and goes on as with an empty disk.
No node accepts a proposal that inherits less than it knows to be durable.

The primary may have written as many records again. So the follower also sends a checksum of its last one, and takes no more until the primary has opened the stream anew.

A reviewer of the known issues saw that a reverted backup has to connect again too (listed-7). It took over without a commit that its arbiter had yet to hear of.
Now a backup that has connected anew to its arbiter does not take over until its primary has answered 0.4 s later. If the primary fails within that time, the partition waits for it.
`a_backup_that_is_reverted_by_less_than_its_arbiter_has_seen_does_not_take_over` was seen to fail, and has the mutant `reconnected-backup-waits`.

**What is left.** Only that last record is compared. A backup is not noticed if it is reverted to its epoch's first 0.6 s, or by so little that its connection to the arbiter survives.

## Test

`a_reverted_primary_confirms_no_read`, `a_reverted_primary_that_has_written_as_much_again_commits_none_of_it` and `a_reverted_backup_does_not_take_over`. Neither the model nor the simulator reverts memory.

## Cost

Two messages for each followed partition at each new connection, one of them since cluster version 3. The first write after it takes two more round trips. A follower hashes the last record of each run; not measured.

## What the fix costs
A tester of the fixes (witness-3) reset the survivors' connection 0.2 s before a crash. There was no failover until `cluster forget`, where 0.4 took 0.5 s. The backup cannot tell that from a revert, so the rule was kept.
`tests/known-issues/cases/witness/a-reset-beside-a-crash-stops-the-failover.py` is expected to fail.
