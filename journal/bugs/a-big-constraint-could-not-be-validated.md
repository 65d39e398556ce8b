# A restore could not validate a big table's constraints

## How it showed
Found by a tester of upgrades, upgrade-7 of 0.6. A foreign key on a million rows got `53200` on nodes of 400 MiB. For a check the error was swallowed, and blamed on old rows.

## Cause
`VALIDATE CONSTRAINT` goes in small transactions only if it is alone. The dump wrapped it in a `DO`, and the restore sent that in a block.

## Fix
The restore unwraps each validation and sends it alone, a partition's before its parent's. Only `23514` and `23503` are blamed on old rows, and a fault of the cluster fails the restore.
A domain's constraint is now tested where the rows are, so none is brought to one node.

## Test
`constraints_are_validated_in_small_transactions` and `a_domain_is_validated_over_more_rows_than_a_statement_can_hold`, in `backup::room`.

## Cost
None. By hand, a partitioned table is still validated in one transaction unless its partitions are validated first.
