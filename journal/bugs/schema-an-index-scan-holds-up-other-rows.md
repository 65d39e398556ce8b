# A scan of an index that waited for an idle row held up its other rows

## How it showed
`INSERT INTO b SELECT sum(n) FROM a WHERE k = 1` waited for one row of an idle transaction. Updates of the other 39 rows with that `k` waited as long.

## Cause
It fetched all the rows at once, and kept the locks that it got.

## Fix
Before it fetches five rows or more through an index, a statement that takes locks waits for their writers with none of them held.

## Test
`a_scan_of_an_index_that_waits_for_an_idle_row_holds_up_no_other`, in `engine`. It failed without the fix.

## Cost
One more round trip for each 4,096 such rows, in every statement that is not on a snapshot or a whole read-only transaction. Not measured. As in PostgreSQL, a statement that waits still holds what it locked earlier: here the index's entries, and the rows of a smaller fetch.
