# A node that restarted in a crossing was left behind

Found by a tester of the fixes, stragglers-3 and the plainest form of stragglers-1. [A fix](a-slow-or-full-node-stops-a-crossing.md) caused it, so no release has it.

## How it showed
One standby node of three restarted as all loaded a copy beyond a gap. The others switched without it, and `promote` waited for a second load: 140 s, and not 74.
If the store and one of those two were lost meanwhile, nothing could be promoted.

## Cause
A node that had restarted counted as one whose load had failed.

## Fix
That part of the fix is undone. A restart calls the load off, and all begin again.

## Test
`a_node_that_restarts_as_it_loads_crosses_with_the_others`.

## Cost
A node that restarts in every load keeps the others at the gap, until it is stopped.
