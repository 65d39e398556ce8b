# A failed index build left entries behind

## How it showed
A transaction wrote to a table while an index on it was being built. The build failed, and the transaction then committed. Its entries took memory for good.

## Cause
An unfinished index is dropped without waiting for the table's writers, and its space was emptied only once.

## Fix
The commit that drops a space adds it to those that each of its remaining writers empties as it commits.

## Test
`a_failed_index_keeps_no_entry_of_a_transaction_that_was_open`, in `engine`. It failed without the fix.

## Cost
One pass over a partition's locks for each space that is dropped. It is not logged, so a writer that had prepared before the drop, and whose primary fails before its outcome, still leaves its entries.
