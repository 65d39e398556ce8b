# A copy ended a later pause, and a change of nothing began one

Found by a tester of the clients, streams-2 and streams-3.

## How it showed
A filter, `publish`, `publish_via_partition_root` or a table's name changed while a subscriber copied it. The copy's end lifted that pause too, and 100 of 100 rows were lost.
And expiry stopped for a renamed publication, a filter with other spaces, or a change that its own transaction undid.

## Cause
Both pauses had one cause, and the copied name was looked up at the end. Publications were compared by name, and filters by text.

## Fix
A change during a copy, or one that keeps the name, gets a pause that only a resume ends. A copy counts only for a table that its snapshot had, and that is still sent under that name.
Publications are followed through renames, and filters are compared by their tokens. Each change of schema takes back what those since [the baseline](expiry-deletes-what-was-written-while-unpublished.md) did to its tables' pauses, and compares anew.

## Test
`the_end_of_a_copy_lifts_no_pause_from_after_its_snapshot` and `a_change_that_sends_the_same_rows_leaves_no_pause`.

## Cost
A resume after such a change, even if the table is copied again.
