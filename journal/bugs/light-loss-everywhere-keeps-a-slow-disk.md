# Light loss everywhere kept a slow disk

## How it showed

On four nodes that all lost 3% or 5% of their packets, one disk began to take 250 ms for a sync. Its node was kept for the 15 s of the run, and the median transaction took 0.4 to 0.5 s instead of 6 ms.
Before nodes [judged their networks by retransmissions](retransmissions-depose-healthy-nodes.md), it was failed over in 2 s.

## Cause

Only a healthy node acts on a degraded one, and a node that resends over 2% is marginal.

## Fix

A node that would be healthy but for its losses compares for itself, as one does that is short of CPU. It acts on a peer that reports itself degraded, and whose disk or RTTs lag 40 ms behind twice its own.
A peer that is degraded only by the same loss does not lag so.

At 2% to 5% the slow node was failed over within 2.8 s in ten runs of ten. With no slow disk, nothing was failed over in eleven runs of 30 s at 3% to 6%, idle or loaded.

## Test

`a_slow_disk_is_done_without_though_all_lose_some_packets`, in `replication/tests/versions/slow_links.rs`, which was seen to fail without the fix.

## Cost

None was seen. No format or message changed.

## What was left

Where all lost over 6%, a slow disk was [still kept](bad-machines-are-misjudged-beside-loss.md).
A machine that loses only what it receives [was kept too](a-machine-that-loses-what-it-receives-is-kept.md).
