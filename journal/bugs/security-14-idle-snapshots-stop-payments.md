# Idle snapshots stopped payments

## How it showed
Idle `READ ONLY` transactions, of a role that could read no table, kept old versions of a table that was being updated. Nodes went from 75 MB to their limit, and payments got 53200.

## Cause
Pins were given up only once the node was refusing writes.

## Fix
`limit_pins` estimates, from a sample of leaves, what each pin does not share with the next. The oldest are given up while that is more than twice what the node has left, and over 16 MiB. A snapshot that keeps few old rows is left alone, however full the node is below its limit.

## Test
`idle_snapshots_are_given_up_before_writes_are_refused`, in `budget`. It fails without the fix.

## Cost
A long report over rows that are being rewritten gets 40001 when it keeps two thirds of the memory that was free, and no longer only at the limit.
