# A wiped slot of the seal hid a wiped tail

## How it showed

A lone node's last group and the later slot of its [seal](a-wiped-seal-hides-a-wiped-tail.md) were spoilt. It served without the last acknowledged row.
And a lone node refused an intact log, after a power cut had torn its seal, it had gone back to 0.2, and another had torn a group.

## Cause

Groups that hold only bookkeeping are not sealed, and a quiet node writes one between most commits. The earlier slot was then behind the shortened log, as after a power cut.
A bad slot beside a broken frame counted as damage, which closed a part of that gap. But 0.2 does not repair the seal.

## Fix

Before a group that needs a seal, the groups before it are sealed. So both slots are at least at its start, and either shows its loss. A broken frame no longer counts.

## Test

`a_wiped_slot_hides_no_sealed_group_that_follows_an_unsealed_one` and `a_group_may_be_torn_under_a_release_that_has_left_a_torn_seal_as_it_was`, in `wal/tests/recovery.rs`.
Both were seen to fail without the fix, and both cases were run on a real node before and after.

## Cost

Where a partition has no backup, a commit that follows an unsealed group takes three syncs instead of two.
