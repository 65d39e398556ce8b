# A range of a reference table locked all of it

## How it showed
While an update of fares 1 and 2 was open, the payments in partition 0 that read fare 500 waited for it.

## Cause
A range, or more than 64 keys, locked the whole space. And a writer's lock in the system partition was the one that readers there take.

## Fix
Ranges are locked as ranges, and many keys by the range from the first to the last. Writers exclude each other by the keys under which the system partition stores the rows, which no reader asks for. They also share the readers' lock there, so they exclude the writers of the previous release.

## Test
`an_open_write_holds_up_no_reader_and_only_the_writers_of_its_rows` and `a_read_of_a_range_holds_up_only_the_writers_of_that_range`, in `engine`. Both failed without the fix.

## Cost
One more round trip for each lock that a writer of a reference table takes. Not measured.
