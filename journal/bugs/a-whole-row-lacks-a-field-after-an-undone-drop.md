# Open: a whole row lacks a field after an undone `DROP COLUMN`

Found by a tester of memory and locks, room-2.

## How it shows
A procedure drops a column and rolls back. `to_jsonb` of a row variable then lacks that field. 0.4 is right. It came with [the fix of a commoner wrong value](a-procedures-row-shifts-after-a-migration.md), which stays.
After a change of a column's scale, `EXECUTE … USING` such a row also rounds it.

## Cause
By reading: `Migration::changed` leaves a row that it cannot carry in its shorter layout, and only a read of a field checks that.

## Fix
None has been tried, so there is no cost.

## Test
In `tests/known-issues/cases`: `room/a-whole-row-lacks-a-field-after-an-undone-drop.py`.
