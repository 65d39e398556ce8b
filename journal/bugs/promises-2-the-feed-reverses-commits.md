# The feed sent a commit before one that was acknowledged earlier

## How it showed
After one clock had been an hour fast, 430 of one client's 1,000 inserts were fed before an earlier one. A few were on a busy machine with right clocks. Also known-7.
Since 6ae28d0 the checker only counted this (T1).

## Cause
Clocks travelled only with votes and outcomes, so commits that did not conflict were ordered by the time of day.

## Fix
A commit that has events makes two exchanges of clocks with the system partition: one before it is stamped, and one before it is answered (`feed/order.rs`). Each node
batches them. That orders all sessions on all nodes, so sessions need no rule of their own. A saved reply that is found after a failover waits for the second too.

The checker and the simulator now fail on a reversal. The order that a reader implies between two overlapping commits is still only counted: PostgreSQL does not keep it either.

## Test
`commits_are_fed_in_the_order_of_their_answers_whatever_the_clocks_say` in `server/tests/feed.rs`, which fails without the fix; the mutants `first-exchange` and `second-exchange`;
and `a_feed_that_reverses_real_time_is_caught` for the checker.

## Cost
One-row updates of a published table, on three nodes of a debug build on an overloaded machine: with 32 clients, 3,500 a second against 6,000 before; with one, no difference
beyond the noise. Hot rows that commit through a last agent pay too while any publication exists, since their events are not known beforehand. Other writes do not.

Writes to published tables now need partition 0: they wait out its failover, and fail (08007 if already decided) when it is away for 10 s. Its node gets one message from each busy
node per round trip, which was not measured in a large cluster. `Body::ExchangeClocks` and `ToCoordinator::Published` are new, so the order holds from cluster version 3.

## What failed
Letting partition 0 assign the timestamp would take one exchange. But a stamp must also be above its own node's clock when it is logged, for snapshots, and that can pass it meanwhile.

The exchanges did not give the order that a reader implies, and [have since been replaced](the-feed-contradicts-a-reader.md), with their mutants.
