# A snapshot table could be redistributed or renamed, which lost commits

## How it showed
Found by testers of commits and of hot rows, commit-3, hot-3 and commit-4 of 0.6. `create_distributed_table` of a snapshot table put it back to the snapshot. A job could also copy one, and swap the copy in by two renames.
The other way round, `ADD COLUMN … DEFAULT f()` read a snapshot table as it was now.

## Cause
A change was noticed only after its statement, and only if it changed the rows' layout. A function that changes the schema did not even pass there. And a change of schema read current rows throughout, for the job's own expressions too.

## Fix
`save_schema`, which every change passes before it moves a row, compares each snapshot table's whole definition and full name. The same comparison refuses naming a table that the transaction has already changed.
A column's new values are worked out from the snapshot. Constraints are still checked against current rows.

## Test
`readers::no_change_of_a_snapshot_table_is_saved` and `readers::a_new_column_is_filled_from_the_snapshot`.

## Cost
None. Grants and comments on a snapshot table may still be changed.
