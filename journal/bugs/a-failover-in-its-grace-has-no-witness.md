# A failover had no witness during its grace, though a member was alive

## How it showed

At `51c15125`, seed 5500000423 chose two epochs of one number, and would have served old rows. A primary lost power together with other machines. Its backup and arbiter went on,
and one other member lived. Three seconds later the two were put back to old disks. Recovery asked that member, which knew of nothing.

## Cause

The new arbiter and the [onlookers](known-2-two-old-disks-and-a-paused-witness.md) were all among the dead. Other members learn of an epoch from the directory, once it is fully replicated.
That used to take a moment for a small partition, but its snapshot now waits up to 10 s for the lost replica to return. The seed has one onlooker. A real cluster has six, so it needs at least eleven nodes, with eight away.

## Fix

While no node without a replica answers, each report also goes to the next six members, and it stays with those that do answer (`replica/witness.rs`). The message is an old one.
Telling all members at once would have a primary that is cut off, or overloaded, send a thousand messages for each partition three times a second.

## Test

`any_one_member_that_is_left_witnesses_a_failover`, in `replication/tests/versions/rebuilds.rs`. It was seen to fail.

## What is left

The search covers 20 members a second. Where dozens in a row are away, the time that may go unseen is that much longer.
