# A writer starved for as long as shared locks of over a second overlapped

## How it showed

Four sessions each kept a row for 2 s at a time. An older `UPDATE` of it was still waiting after 40 s.

## Cause

A waiter held up newcomers for twice as long at each turn, but never for over a second.

## Fix

The span keeps doubling, and goes to a second at once if the holders stayed for that long. So does the time for which `lock_all` or `lock_everywhere` keeps some
locks while it waits for others.
A wait for a part of the schema began afresh twice a second, and now keeps its place.

## Test

`a_writer_gets_its_turn_among_readers_that_always_overlap`, in `transaction/src/tests`. It fails without the fix, as does
`a_change_of_the_schema_gets_its_turn_among_others_that_always_overlap`.

## Cost

New readers of that row can wait for up to twice as long as its holders stay. No format changed.
