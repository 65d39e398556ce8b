# A node that started with a slow clock wrote rows that would expire early

## How it showed
One of three nodes was down, and another restarted two days slow. An insert through it stored `DEFAULT now()` two days in the past.

## Cause
The node had no cluster time until its background task had heard from three clocks.

## Fix
A login to a database with an expiry, or to any before the node has the catalog, compares clocks if the node has not yet. Until three have answered once, the later of two counts: if that one is wrong, rows only live longer.
A transaction that began before its node had reached any other is checked at its first write, and gets `40001` if its time was over a second behind.

## Test
`a_node_that_starts_with_a_slow_clock_writes_no_old_time` and `a_transaction_that_began_by_a_slow_clock_before_its_node_met_others_writes_nothing`, in `server/tests/expiry.rs`. Both fail without the fix.

## Cost
Such a login takes a round trip more, or up to a second if a node does not answer. Until the third clock answers, a fast peer sets `now()` ahead in such a database.
