# A lost zone's new primaries were found one by one

**How it showed.** On 200 simulated nodes, a zone's failovers ended in 0.3 s, but for two more seconds only half of the load committed.

**Cause.** The directory spreads an epoch only once it is fully replicated. Until then a node had to find each of a thousand new primaries for itself: by a late reply, a probe of the old one, of which it may start 40 a second, and a `Locate`.
At 20,000 a second, with the median tunnel at 15%, attempts were still losing their locks at 3,000 a second two seconds after the loss. So it was no overload. How much of it the probes' limit caused was not measured.

**Options.** More probes would bring back the storms that their limit prevents, and leave a late reply for each partition at each node; that was not tried.

**Fix.** Beyond 32 nodes, a node that takes over a partition sends the existing `Chosen` to all that it has heard from in the last 2 s, 24 of them every 5 ms ([`route_news.rs`](../../crates/replication/src/net/route_news.rs)).
The full load needed [more than that](../swamped-nodes.md#the-loss-of-a-zone).

**Test.** `many_nodes::callers_hear_of_a_new_primary_before_they_need_it` fails without it.

**Cost.** About 34,000 packets for a zone of 67 nodes, or 255 from each survivor. Nothing without a failover.
