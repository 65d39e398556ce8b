# A commit that notified many channels waited for an idle transaction

## How it showed

With over 64 channels it waited for any open transaction that had made a slot, and advisory locks queued behind it.

## Cause

Each channel's subscriptions are a range, and after 64 ranges the whole space was locked. Slots and leases are in that space.

## Fix

That space is never locked whole. Past 32 channels a commit locks all subscriptions as one range.

## Test

`faults::a_commit_that_notifies_many_channels_does_not_wait_for_an_idle_transaction` in `protocol`.

The tests of [crashes-3](crashes-3-commit-ignores-timeouts.md) used this bug to make a commit wait. They now stop the system
partition instead, and no longer try a termination at that wait, since nothing can ask for one then.

## Cost

None.
