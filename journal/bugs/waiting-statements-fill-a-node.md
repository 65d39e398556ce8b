# Statements that wait could fill a node, one at a time

## How it showed
Found while looking for siblings of known-5. Forty connections, 0.7 s apart, each built a value of 7 MB and slept. A node of 256 MiB reached 337 MB, and payments got 53200.

## Cause
A full node lends 16 MiB above what it last rested at, and it took statements that were waiting for part of that rest.

## Fix
What waiting statements hold is left out of that base, as what connections keep is.

## Test
`statements_that_wait_cannot_fill_a_node_one_at_a_time`, in `budget`. It fails without the fix.

## Cost
While waiting statements hold over 32 MiB on a full node, other statements of over 256 kB get 53200 there.
