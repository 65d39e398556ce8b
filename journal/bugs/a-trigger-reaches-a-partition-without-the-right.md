# A role put a trigger on a partition on which it had no right

## How it showed
With `TRIGGER` on a partitioned table alone, a role made a row trigger, which then fired for whoever wrote to a partition directly. PostgreSQL gives 42501.

## Cause
Only the table that was named was checked, though each partition gets a copy.

## Fix
A row trigger needs the right on every partition that there is.

## Test
`a_row_trigger_needs_the_right_on_every_partition` in `server/tests/access/escalation.rs`, which fails without the fix.

## Cost
None.
