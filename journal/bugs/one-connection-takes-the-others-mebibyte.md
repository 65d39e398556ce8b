# One connection's cursors had everyone's prepared statements refused

## How it showed
One client held 65 MiB of cursors on a node of 256 MiB that then filled with rows. Another got 53200 for preparing a small statement. It came with the fix of security-11.

## Cause
A connection's own mebibyte shrank to 16 kB once all together held a quarter of the limit, which one connection can do alone.

## Fix
Towards that quarter, each holder counts for at most its own mebibyte.

## Test
`one_connection_does_not_cost_the_others_their_mebibyte`, in `budget`. It fails without the fix.

## Cost
Modest connections can take their quarter on top of what greedy ones hold.
