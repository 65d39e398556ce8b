# A change to a table of many partitions failed the nodes over

## How it showed

On three nodes, `CREATE INDEX` on an empty table of 500 partitions had no answer in 60 s. The nodes found one another silent, and logged over 4,000 failovers of partitions.
`SELECT 1` waited 2.2 s. 0.2 does the same, and there it waited 4.1 s.

## Cause

Such a change locks a range for each partition and each of their indexes. The lock table kept all ranges in one list, and went through it for each request and each release, with no pause.
Comparing keys was about half of a node's profile.

## Fix

Granted ranges are kept by space, in `locks/ranges.rs`, and a request looks only at those of its own. Ranges that span spaces, as a split's does, and empty ones are compared with everything, as before.
Ranges that are waited for have their own list, and each owner's are counted as they come and go. Every search finds the same ranges in the same order, so no decision and no order of grants changes.

The same `CREATE INDEX` now takes 4 s in a debug build, and `SELECT 1` waits 0.3 s. Nothing was failed over as the table grew to 1,000 partitions, was indexed, and was dropped.

## Test

`a_range_is_not_compared_with_those_of_other_spaces`, in `locks`, allows 20,000 comparisons for 3,000 ranges. Without the fix there were 14 million.
`the_index_of_ranges_finds_what_a_list_would_in_its_order` checks the index against a plain list.

## Cost

An allocation for the first range in a space. While a range that spans spaces is held, each search sorts the ranges that it looks at. Not measured.

## What is left

The change still takes its locks without a pause, and the wait for others grows with the number of partitions. With 1,000, in a debug build on a crowded machine, `SELECT 1` waited 0.4 s beside
new partitions, 0.6 s beside `CREATE INDEX` and 0.9 s beside `DROP INDEX`. Several thousand will probably still fail nodes over; neither that nor a release build was tried.
A request for a range also still looks through all locked keys, and all ranges of its own space.
`slow-a-change-of-many-partitions-holds-a-node.py` is its case. It showed at 400 partitions in a release build, and now at 1,000 in a debug build.
