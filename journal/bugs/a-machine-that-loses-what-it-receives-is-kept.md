# A machine that lost only what it received was kept

## How it showed

One of four machines lost 15% of the packets that it received, and none that it sent. It was kept, or went after over 5 s, which breaks promise 39. A busy client did a third less than after a failover.
Before lost packets were [resent sooner](promises-39-loss-everywhere-stops-the-cluster.md), it went in 1 to 3.6 s.

## Cause

A node judges only itself. This one resends little, and the shorter timeout keeps its RTTs low. Its peers do see the loss, but none can tell it from one bad link.

## Fix

A node complains to a peer, with the message `Lossy`, if its path there is lossy while at least half of its paths have been clean for 4 s. A node is degraded while most of its peers, and at least two, complain.
One bad link makes one complaint, and loss everywhere makes none.

On real processes the machine was failed over after 1.4 to 2.5 s in three runs, and kept for all 8 s in three without the fix. With 3%, 5% or 15% lost everywhere, nothing was failed over in a run of 30 s each.

## Test

`a_machine_that_loses_only_what_it_receives_is_done_without`, in `replication/tests/versions/slow_links.rs`, which was seen to fail without the fix.

## Cost

A new message, since cluster version 3. It goes five times a second on a lossy path, and never otherwise.

## What was tried

At first the other paths had only to be clean at that moment, which a quiet one often is by chance. In the replication tests' world, with 3% or 5% lost everywhere at random,
6 of 240 runs of 30 s then had a needless failover. Without complaints 2 had, and now 1.

## Review

Somebody who did not write the fix looked for needless failovers, in the replication tests' world with 3 to 16 nodes on 2 to 16 machines, and on real processes, also beside 0.2 and through `cluster finalize`.
Complaints deposed only machines that did lose packets from most of their peers. Of three or four machines, two bad links into one are enough for that.

The known issue's case, `slow-a-machine-loses-what-it-receives.py`, was rightly removed: it passed five times of five with the fix, and showed without it.
The new test has the same loss and the same 5 s, and asks more: every rank, all replicas gone, and no failover for one bad link. But it is given its counts of segments, as are all tests of this rule,
and the simulators count none. Only `tests/faults/run slow-machine --acts lossy-in` takes them from TCP, and it judges waits, not failovers.

## What was left

A cluster that sends nothing but heartbeats has few packets to count, and took up to 7 s in that world. [Three other gaps](bad-machines-are-misjudged-beside-loss.md) have been closed.
