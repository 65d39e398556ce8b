# A cluster that was very short of CPU kept a lossy machine

## How it showed

In `tests/faults/run slow-machine --seed 14142` at c5325f7, on 32 cores at a load of over 90, one of five nodes lost 15% of its packets. It was never
failed over as slow, and payments on the others waited up to 4.3 s after the fifth second (promise 39).

## Cause

No node was healthy, so only [the comparison for starved nodes](promises-39-a-starved-cluster-keeps-a-slow-machine.md) could act (`net/health.rs`).
A peer lags if its excess RTT and its disk's stalls pass 100 ms plus twice the sum of the node's own median excess RTT, its average sync and its worst recent sync.
But a sample of the excess is capped at 200 ms, so that one stall condemns nobody. Once that sum reaches 50 ms, **no delay of the network can pass the limit**.
Well before that, nearly every ping would have to be late, and under loss only some are.

As the run began, the nodes logged RTTs of 29 to 47 ms and syncs of 7 to 18 ms. They log none later. A disk's stalls are capped at 500 ms, and the slow disk of that run was failed over.
The test of the earlier fix starves its nodes far less, and delays every packet by 400 ms.

## Fix

RTTs cannot tell a peer's lost packets from its wait for a processor, but retransmissions can. On four cores beside 24 busy loops, the lossy machine's links resent about 15% of their segments, and the others under 1%.

Every 200 ms a node asks the kernel what each link has sent and resent. A path is lossy if that passes [6%](retransmissions-depose-healthy-nodes.md) over about 2 s, in more spells than one stall can cause.
A starved node takes a machine to lag if its path is lossy while at least half of its paths are clean. So neither the lossy machine nor loss everywhere deposes anybody.
Under that starvation the lossy node's partitions were failed over within 2 s, in two runs of two.

A lower limit on RTTs was not tried: it would also fail over nodes that are only starved.

## What is left

In the plan `three` a lossy node was failed over as slow after 2.4 s, and still the checker's load waited 4.1 s. That load contends with the lossy node's
own clients, whose transactions a starved cluster does not preempt. That is the likely cause, but the records cannot show it.

Nodes that are only starved are still failed over at times, as some count as healthy for a moment: 91 times in one run of `neighbours`, and about 150 times as a starved cluster started.
[That no longer goes round in a ring](starved-nodes-fail-each-other-over-in-a-ring.md). If the new primary is lost before its new backup has the log, the partition [is handed back](../handing-back.md).

## Test

`a_starved_cluster_does_without_a_lossy_machine_unless_all_are_lossy`, in `replication/tests/versions/slow_links.rs`, which was seen to fail without the fix. The simulator's links report no retransmissions.

## Cost

Five system calls a second for each link in use. No format or message changed.
