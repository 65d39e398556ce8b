# A standby stops at a gap

## How it showed

A tester of the archive, archive-1: after a gap the standby stayed where it was, and a promotion lacked every later commit.

## Cause

Only an operator could reload it.

## Fix

A node that meets a gap, or a damaged piece that bases have replaced, reports the latest instant. After 10 s the first member has every node load that beside its own copy. It switches first, and a node that misses the order follows a peer. That also finishes a reload that was cut short.

A node could instead apply the difference to the new bases as one record. But both replicas must number their records alike, and the difference may be as large as the rows.

## Tests and cost

`a_standby_crosses_one_gap_after_another_by_itself`. A crossing takes the disk for a second copy, and a promotion waits for it, unless it fails or `--without` is given: `a_promotion_just_after_a_gap_has_the_commits_beyond_it`.

## Without a node

At first a crossing needed every node. Now the first member that answers leads it, and after 20 s more goes on without those that can be spared. One that returns has an older copy, so all load once more.
That is one load more than it needs, but needs no instant to be kept for it. If the others have been promoted, it joins empty.
The tests are `a_standby_crosses_a_gap_without_a_node_and_takes_it_back` and `a_node_that_has_missed_a_crossing_and_the_promotion_joins_empty`. A running node of 0.4 still refuses the order, and so stops a crossing.
