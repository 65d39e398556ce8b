# A node that started with a slow clock wrote rows that would expire early

## How it showed
One of three nodes was down, and another restarted two days slow. An insert through it stored `DEFAULT now()` two days in the past.

## Cause
The node had no cluster time until its background task had heard from three clocks.

## Fix
A login to a database with an expiry, or to any before the node has the catalog, compares clocks if the node has not yet. Until three have answered once, the later of two counts: if that one is wrong, rows only live longer.
Left: a node that reaches no other at a superuser's login, and is sent a write in the second before it does.

## Test
`a_node_that_starts_with_a_slow_clock_writes_no_old_time`, in `server/tests/expiry.rs`. It fails without the fix.

## Cost
Such a login takes a round trip more, or up to a second if a node does not answer. Until the third clock answers, a fast peer sets `now()` ahead in such a database.
