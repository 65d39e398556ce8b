# The feed's order contradicted a reader

## How it showed
`tests/faults/run shares --seed 57721`: four times in 66,109 commits, a reader saw one commit and missed another, and the feed sent the one that it had missed first. The two overlapped, and did not conflict.

## Cause
A reader leaves no timestamp on its rows. So the writer that it missed, which waited for its lock or came after its snapshot, could be stamped by a clock that had yet to hear of the other.
The [exchanges of clocks](promises-2-the-feed-reverses-commits.md) ordered only commits that did not overlap.

## Fix
Partition 0 is a timestamp oracle. A commit that has events asks it for its stamp while it holds all its locks, and any such instant is a place in the serial order (`feed/order.rs`). That one round trip replaces both exchanges.
Snapshots go by the same instant: the oracle gives no stamp while its node is paused, and a branch that has asked counts as one that may have been decided.

The checker and the simulator now fail unless every reader has a place in the feed's order.

## Test
`commits_are_fed_in_the_order_that_a_reader_saw` in `transaction/src/tests/feed.rs`, which fails without the fix; the four mutants `oracle*`; and `a_feed_that_a_reader_contradicts_is_caught` for the checker.
That plan and seed now hold, with 10,679 commits fed by a debug build.

## Cost
The round trip is made with the locks held. On three nodes of a debug build, on an overloaded machine, with 32 clients and a published table: one row that all replace took about 2,400 updates a second,
against 5,500 before. Updates of many rows took 4,200 against 3,500. Hot rows of tables that are not published no longer pay anything.

Queues for such rows are longer too. Of 7,500 seeds with a feed none was wrong, but in two (7100002176 and 7700001349) a transaction that kept losing deadlocks passed the 0.5 s that calm seeds allow, with 0.68 and 0.51 s. That has [a fix of its own](a-slow-speculation-keeps-losing-deadlocks.md).

While partition 0 is away a commit waits undecided, and so is refused, where it got 08007. Snapshots of its rows wait with it. `Body::Stamps` replaces `Body::ExchangeClocks`, in cluster version 3.
