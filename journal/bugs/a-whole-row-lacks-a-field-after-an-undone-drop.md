# A whole row lacks a field after an undone `DROP COLUMN`

Found by a tester of memory and locks, room-2.

## How it shows
A procedure drops a column and rolls back. `to_jsonb` of a row variable then lacks that field. 0.4 is right. It came with [the fix of a commoner wrong value](a-procedures-row-shifts-after-a-migration.md), which stays.
After a change of a column's scale, `EXECUTE … USING` such a row also rounds it.

## Cause
A row was carried over from its last assignment only within a transaction. After a `ROLLBACK` it stayed in its shorter layout, and only a read of a field checked that.

## Fix
A suspended call keeps those last assignments over a `ROLLBACK`, so the field has its value again. `EXECUTE … USING` a row that could not be carried over gets `42804`.

## Cost
If a row variable was assigned between the drop and the `ROLLBACK`, the call gets `0A000` there, even if it never uses the row again.

## Test
`a_procedures_rows_keep_their_meaning_over_a_change_of_the_schema`, in `server/tests/procedures.rs`.
