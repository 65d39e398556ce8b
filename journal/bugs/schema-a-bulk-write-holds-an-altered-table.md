# A bulk write held the tables that it had altered while it committed

## How it showed
One transaction added a column to the payments' table and filled another with 32 MB. The payments waited until all of that had been saved and applied.

## Cause
The altered tables were locked before the slices were saved, and freed with the last record.

## Fix
The slices are saved first. The locks that were taken only for the change of the catalog are freed by the record that commits it, before the slices are applied.

## Test
`a_bulk_write_does_not_hold_the_table_that_it_has_altered_while_it_commits`, in `engine`. It failed without the fix.

## Cost
A transaction that then fails to get its locks has logged its slices in vain. A new primary does not know which locks those were, and keeps all to the end.
