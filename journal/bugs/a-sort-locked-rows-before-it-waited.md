# A sort locked rows before it waited for a block

## How it showed
`SELECT … WHERE owner = 7 ORDER BY created FOR UPDATE`, with an index on `owner`, met a block that was updating those rows in the order of `created`. One of them got `40P01`.
PostgreSQL has no deadlock there, and neither had Shardline before [sorts took their locks one by one](lock-table-and-ordered-lists-deadlock.md).

## Cause
A scan that finds five rows or more through an index first waits for their writers, with none of them locked. The sort now took its locks before that wait.
Where its order is known only from the rows it follows their keys, so it held rows that the block had yet to reach.

## Fix
The sort makes the same wait first (`wait_before_fetches`).

## Test
`rows_that_an_index_finds_are_awaited_before_any_is_locked_for_a_sort`, in `server/tests/sessions.rs`, gets `40P01` without the fix.

## Cost
One more round trip for such a statement in a block. No format changed.

## What is left
A block that begins after that wait can still meet the sort [out of order](lock-table-and-ordered-lists-deadlock.md#open).
