# A default that its own statement replaced let values expire unsent

Found by a tester of the fixes, leases-1.

## How it showed
`ALTER TABLE t ADD c timestamptz DEFAULT now(), ALTER c SET DEFAULT NULL` paused nothing. All 100 rows expired, and the subscriber had none of their values. As two statements it paused.

## Cause
The pause went by the default that the statement left, and not by the one that filled the rows. So a constant that was replaced by `now()` also paused for nothing.

## Fix
Adding a column notes whether its default is immutable, for the table and its partitions. The pause goes by that.

## Test
`a_name_that_comes_to_stand_for_unsent_values_pauses_expiry`.

## Cost
None.
