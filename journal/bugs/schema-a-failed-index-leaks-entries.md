# A failed index build left entries behind

## How it showed
A transaction wrote to a table while an index on it was being built. The build failed, and the transaction then committed. Its entries took memory for good.

## Cause
An unfinished index is dropped without waiting for the table's writers, and its space was emptied only once.

## Fix
The commit that drops a space adds it to those that each of its remaining writers empties as it commits. For a writer that has prepared, the same record adds it to the prepare record, so that a new primary knows it too.

## Test
`a_failed_index_keeps_no_entry_of_a_transaction_that_was_open`, in `engine`, and `a_discarded_space_keeps_no_row_of_a_prepared_writer_whose_primary_fails`, in `transaction`. Both failed without the fix.

## Cost
One pass over a partition's locks for each space that is dropped. Each prepared writer's record is logged once more.

## What did not work
At first it was not logged, so a prepared writer whose primary failed still left its entries.
