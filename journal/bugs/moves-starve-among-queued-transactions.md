# Moves starved among transactions that queue

## How it showed

The fault rig's plan `everything` was not whole again within 90 s, three times, on a very crowded host. 6,050 switchovers were postponed for 29 that were made, and blocks waited 3.8 s.

## Cause

A move closes its partition to new blocks until none is left, and yields if that takes too long. We logged the branches that outlasted each closure.

1. A participant took every attempt that locks hot rows for a block. So do whole transactions that draw from a sequence, diverge or have lost deadlocks, and those queue for seconds. They used up closures, and were also shut out by them.
2. Whenever a move yielded, it became younger than all whole transactions too. So each round lasted as long as the longest queue, and the third closure is as long as a round.
3. A closure ended on time only if a block was still inside. If an old whole transaction held the move up, the partition stayed closed for as long as that took.

## Fix

A whole transaction says so in its work, from cluster version 4. A move renews its age only towards blocks and reports. A closure ends on time whoever holds the move up (`participant/switchover.rs`).

To carry open branches over to the new primary would need no closure at all. It would take their savepoints, command ids and waits, and was not built.

## Test

`everything` with seed 41421, which had failed, was then whole after each of its 13 acts, now with TLS, at a load of over 100. Its drain took 4.8 s, and blocks waited 0.58 s at most in that act. The ledger still waited up to 1.6 s there, and 2.2 s with no fault.

The last three tests of `transaction/src/tests/moves.rs`, one for each cause. All were seen to fail.

## Cost

A whole transaction that began after the move was first tried may be run again, as those that speculate always were.

## What is left

Moves now [carry blocks](../housekeeping.md), but statements that overlap for seconds still need a closure of that length. And nodes that a starved host fails over add moves, and are held down for up to 32 s.
