# A prepared time literal missed its row once its column was text

Found by a tester of the fixes, again-5 of the third tests of 0.7.

## How it showed

`… WHERE at = '2030-01-01 00:00'` was prepared, the time zone was changed, and `at` was made `text`. `EXECUTE` then found no row, where PostgreSQL finds one.

## Cause

Under another zone, a prepared statement runs as a text whose literals have offsets. `renew_literals` in `sql/src/engine/zoned.rs` kept that text if the new plan had no such literal.

## Fix

It takes the statement as it was written then, and goes on looking for changes.

The opposite change is among the known issues: a statement that had no such literal when it was prepared is never looked at again.

## Test

`a_prepared_literal_is_taken_as_written_once_its_column_is_text`.

## Cost

None.
