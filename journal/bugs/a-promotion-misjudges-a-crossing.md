# A promotion gave up on a crossing too soon, or never

Found by a tester of the standby, standby-1, standby-5 and standby-6. All came with [the crossing of gaps](../../docs/operating/standby.md#when-the-archive-has-a-gap).

## How it showed
1. A node restarted as it loaded the copy from beyond a gap. `promote` then succeeded as of before the gap, with 100 of 200 rows, though the archive was whole.
2. With its first node on 0.4, `promote` waited until its timeout for a load that nobody made.
3. It waited 314 s for a store that refused the bases, and 36 s for a silent one.

## Cause
The command inferred a crossing from the nodes' reports. It took one failed load for the end, since the next was 20 s to 10 minutes away. And it took a listed base for one that could be read.

## Fix
The command has the first node load at once, and again after each failure, four times in all. It refuses, naming the node, if one runs a release that cannot cross.
A node reports an instant beyond a gap only if it has fetched a byte of a base in the last 8 s. The command goes on once none has for 4 s.

A tester of this fix found two faults in it. With a second for each request, one look at the archive took over 8 s, so no gap was ever crossed (heirs-4). Twice the time of the last look is now added,
which `a_slow_store_is_not_taken_for_a_silent_one` checks. And a node with an older copy kept the command waiting though the store had failed (heirs-3). It now stops once all nodes have errors, and names that node.

To go by the load's own progress was rejected: a piece has 8 MB, so a slow link would look like a dead store, and cost the commits beyond the gap.

## Test
`a_promotion_outlasts_a_load_that_is_cut_short` and `a_promotion_at_a_gap_gives_up_on_a_store_that_fails`, in `server/tests/archive/crossings.rs`. Both were seen to fail.
`a_promotion_names_a_node_that_cannot_cross_a_gap` has the refusal beside 0.4, and `a_promotion_names_a_node_that_has_missed_a_crossing_if_the_store_is_lost` the older copy.

## Cost
At a gap, two more small requests a second from each node. A store that falls silent there costs a promotion about 20 s.
