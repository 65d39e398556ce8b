# Planned moves aborted other nodes' transactions and reports

## How it showed

While nodes were added, drained or removed, open transactions that conflicted with nothing got 40001, as did some `READ ONLY` reports and
some commits. These are promises-6, known-8 and schema-16.

## Cause

- A move waited only for transactions older than its first try, and gave the rest 30 ms.
- After those 30 ms it also broke the pins that still awaited a writer. A cut could lack a moving partition, and a drained node could be
  stopped while reports still read from it.
- Work that went to the old primary came back, but the new primary was asked after it first, and said that it was lost. Work for a node that
  had only just joined was dropped, for want of its address.

## Fix

- An interactive transaction is never cut off. If younger ones are there when the older have gone, the partition is closed to new ones until
  they have ended: for 250 ms at first, and twice as long at each later try. Whole transactions go on meanwhile. One that others wait for is
  let in.
- A move yields to unsettled pins, for up to 10 s. A block asks again for a cut that lacks a partition which is up. `drain` and `remove`
  wait until no report reads from the node.
- An interactive transaction asks after its work where it sent it, and ignores the answers to questions about work that has since come back.
  It sends a partition no second piece of work before the first is answered. Work waits for its node's address, and a
  block's goes by no aggregator, which may lack that too.

## Test

Six tests in `transaction/src/tests/moves.rs`. Three fail without the fix, one of them for the old route that the fix f46d1e29 left
untested; the other three hold the closing to its bounds. The simulator's calm runs now fail if any block loses its locks.

## Cost

While a partition is closed, new blocks there wait: up to 250 ms, or about as long as the blocks that always overlap there last. Moves take
longer among such blocks.
A whole change of the schema that meets a closure of over 10 s gets 40001. No format changed.

## What failed

At first a block asked the old primary for a second even after a failover, and kept its locks meanwhile (seed 100880000671). It now does
so only if that node is still the backup.

With closures of 20 s at most, a drain among overlapping statements of 50 s never ended.

Handing the locks over to the new primary would cost no wait. It was left, since a branch would have to be logged and restored in the middle
of its work.
