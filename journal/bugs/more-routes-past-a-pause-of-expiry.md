# Open: two more routes let rows expire unsent, and one pauses too much

Found by a tester of standbys and expiry, far-7, far-8 and far-4.

## How it shows
Values are lost if one transaction takes a table out of its publication, drops a column's expression, and puts it back (far-7).
Rows are lost if 0.4 renamed a publication, and another then has its old name for a moment (far-8).
A subscription that names a publication which does not exist pauses tables that it never read (far-4). That came with the fix of fifth-6, which lost rows, and so stays.

## Cause
By reading: `pause_no_longer_generated` asks whether the table is published just then, and not at the transaction's baseline. `on_listing` takes any unknown name for a rename by 0.4, and no known one.

## Fix
None has been tried, so there is no cost.

## Test
In `tests/known-issues/cases`: `standby/an-unpublished-dropped-expression-loses-its-values.py` and `standby/a-refresh-pauses-another-subscriptions-table.py`. far-8 has no case.
