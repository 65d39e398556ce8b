# Old rows were served if all six onlookers had been away

## How it showed

Of ten machines, a partition's arbiter and its six [onlookers](known-2-two-old-disks-and-a-paused-witness.md) stopped. Its replicas went on with the tenth as their witness, and snapshots of
their whole disks then put them back. While the tenth was off, the nine served the old rows.

## Cause

Recovery heard from six other nodes at most, but any active member can become a witness.

## Fix

If two of an epoch's nodes have restarted or are lost, the recovery's leader also *calls the roll*: it asks every other active member, once, for the latest epoch of which it has a trace.
One that knows of a later epoch is heard in full. The others promise nothing and write nothing. The messages are those of any recovery, so no cluster version is needed.

## Test

`two_old_snapshots_are_not_served_while_any_member_that_may_know_better_is_away`, on eleven nodes, which was seen to fail without the fix. Seeds from 5,500,000,000 now stop all but one of the other nodes;
the mutant is `roll-call`. The model already heard every member.

That scenario lets its clients finish first. Otherwise seed 5500000020 stalls, rightly: three of six machines stop, and transactions whose coordinators stopped with them keep their locks until the machines return.

## Cost

Availability: at any size, a partition of which two nodes have restarted waits until every active member is back or forgotten, as it did with up to nine. One fault at a time never needs that.
A cold start takes a connection between every two nodes, and one more query and answer for each partition and node. It was run on real processes with up to 16 nodes, and not timed.
