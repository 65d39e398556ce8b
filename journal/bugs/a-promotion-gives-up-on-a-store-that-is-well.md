# A promotion gave up on a store that was well

Found by a tester of upgrades, rolling-1 and rolling-3.

## How it showed
`promote` succeeded with 100 of 200 archived rows. At a gap, a node was paused for 9 s as it began, or the store gave 503 for 3 s. Or the standby was catching up over a link of 2 MB a second.

## Cause
The command looked for a crossing only as it began, and one failed request made a node forget the bases beyond a gap. It saw progress only in whole steps, which can take longer than its 4 s.

## Fix
It looks again just before it holds the nodes, and begins anew if one can cross. A node remembers those bases for as long through failures as through silence.
Nodes report the bytes that arrive from the store, and those count as progress, unless four of a node's readings have failed meanwhile.

## Test
`a_gap_that_comes_to_light_during_a_promotion_is_crossed` and `a_promotion_waits_for_a_store_that_is_slow_but_sending`.

## Cost
A store that fails at a gap costs a promotion about 20 s, as a silent one does. One that trickles is waited for, up to `--timeout`.
