# A cluster that is very short of CPU keeps a lossy machine (open)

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

The plan `three` broke the promise otherwise. Its lossy node was failed over as slow after 2.4 s, and still the checker's load waited 4.1 s. That load contends with the lossy node's
own clients, whose transactions a starved cluster does not preempt. That is the likely cause, but the records cannot show it.

## Why it is open

No change was tried. A lower limit or a higher cap would also fail over nodes that are only starved, which costs open blocks `40001`. That happens already: in `neighbours`, with no fault
at all, that run counted 91 failovers. RTTs cannot tell a peer's lost packets from its wait for a processor. A node's share of retransmissions could,
and [loss everywhere](promises-39-loss-everywhere-stops-the-cluster.md) needs the same measure.

## Test

`tests/known-issues/cases/slow-a-starved-cluster-keeps-a-lossy-machine.py` plays the act on four cores, beside 24 busy loops. At c5325f7, 10 of the node's 25 or so
partitions were failed over in 5 s, and the wait broke its promise. Without the loops, and on all cores, the case passed. Each was run once.
