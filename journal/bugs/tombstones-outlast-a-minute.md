# The tombstones of many restarts outlasted a minute

Found by the simulator, seed 8052000174.

## How it showed
With no tables left, the system partition still held 5,093 bytes after 60 s, where 4,000 are allowed.

## Cause
It had 80 tombstones of gateways. Merging them took five sweeps: to mark the replies, to delete them, to renew the epoch twice, and to merge.
On this node's slow clock a sweep came every 13 s, and the fifth was due 0.8 s after the check gave up. Nothing leaked.

## Fix
The sweep that leaves many tombstones also renews the epoch. Two sweeps still pass between an epoch's end and the merging of its tombstones.

## Test
`many_gateways_that_have_gone_are_forgotten_in_four_sweeps`.

## Cost
None.
