# Nobody witnessed a partition whose arbiter failed while its backup was being copied

## How it showed

The mutant `onlookers-in-full` had the excuse that "the roll call finds the same later epochs". Trying to prove that led to a case in which an onlooker knows only a later position in the *same* epoch.
A race was written for it, and served old rows with no mutant at all:

1. A primary is killed. The backup takes over, and begins a slow copy to its new backup.
2. The new arbiter fails too. Writes go on, for over a second.
3. Both replicas' disks are put back, by whole-disk snapshots, to just before that. All nodes start.

Other machines had been up all along, so the promises do not excuse it. It takes four faults.

## Cause

An arbiter is replaced by a switchover, and none begins before the backup is complete. Until then the primary reports its durable position to the onlookers too,
but not if the arbiter is itself one of them, which in a small cluster it always is. So for as long as the copy took, nobody heard.

## Fix

If the arbiter has not acknowledged one report by the time of the next, and the epoch is not fully replicated, the onlookers get the report in any case.
They are those of the last fully replicated epoch and of the current one, since the old disks may be from either. That is at most two beats, 600 ms, after a write.

Two others were not tried. Replacing the arbiter during the copy would add a kind of epoch change. Always telling the onlookers would cost fsyncs on up to six more machines in every failover.
The epoch model is unchanged: it has no clock, and promises only what a witness has heard.

## Test

The simulator's race `OldDisksDuringCopy`. The mutant `onlookers-stand-in` undoes the fix, and serves old rows in 7 of that race's 25 seeds. With the fix, 500 pass.

## Cost

Only while a backup is incomplete and the arbiter is silent or slow: a small message and an fsync on up to twelve nodes, every 300 ms. The message is not new, and 0.3 logs it too. A primary that runs 0.3 still has the gap.
