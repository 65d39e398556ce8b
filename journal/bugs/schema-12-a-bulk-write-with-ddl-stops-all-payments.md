# A bulk write with any DDL in its transaction stopped all payments

## How it showed
A role with no rights made and filled a temporary table of 800,000 rows. Payments on another table waited 5 s.

## Cause
Every transaction waits while a change of schema is in doubt, and this one was from before its slices were saved until they had been applied.

## Fix
The slices are saved before the pointer is locked. Once the outcome is known, the catalog is committed and its locks are freed in a record of its own, before the slices. Their own locks keep everybody from their rows.

## Test
`a_bulk_write_that_comes_with_a_change_of_schema_holds_up_no_payment`, in `engine`. It failed without the fix.

## Cost
A new op from cluster version 3, and one more round trip for a change of the catalog that has written rows. A bulky one logs its prepare record twice.
