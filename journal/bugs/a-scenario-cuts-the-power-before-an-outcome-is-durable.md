# A scenario cut the power before an outcome was durable

## How it showed

The simulator's seed 5580008219 failed as stuck, in `lose_two_disks_unseen`.

## Cause

The scenario was wrong. It waited until no primary had a branch in doubt, cut the power of three of six machines, and then demanded a commit in the system partition.
That partition's primary was among them. It had applied the outcome of a change of schema 4 ms earlier, but an outcome is logged lazily, and its backup did not have it yet.
So the branch was in doubt again after the failover, and the partition that had decided it was down with the other two machines.

Waiting is then the only safe thing to do, and nothing is promised to be available when several machines fail at once. Logging outcomes eagerly would only shorten the window.

## Fix

Before the cut, the scenario commits once more in that partition, which makes all its earlier records durable. The faults, the checks and their limits are as they were.

## Test

`the_only_witness_is_not_left_with_a_branch_in_doubt` runs the seed, which still cuts the same three machines. The 10,000 seeds from 5580000000 pass.
The mutants `onlookers`, `roll-call`, `new-logs-forget`, `put-back-forgets` and `replicas-witness` are caught by the same seeds as before.

## Review

Somebody who did not write the change checked it: **the old scenario was wrong, and the new one is as strict.**

Without the added commit the seed still sticks. Its trace shows the outcome reach the system partition's primary at 0.241 s, and three machines lose power at 0.245 s, the coordinator's replicas among them.
No answer is wrong and nothing is lost. The client waits for a lock of that transaction, and [the promises](../../docs/concepts/promises.md) let data be unavailable until several stopped machines return.
A real cluster can do the same, and then every partition that needs that lock waits too, though its own replicas are up.

The added commit comes after the disks are copied, so it might have let the third node see by itself that they are old. It does not: with the other branches of the scenario skipped,
of the 10,000 seeds from 5500000000, 339 catch the mutant `onlookers` with it and 340 without, and 132 and 135 catch `roll-call`. About a sixth of those seeds differ, since the commit draws random numbers.

## Cost

None.
