# A standby node whose loads fail late has the others load again and again

Found by a tester of the fixes, stragglers-5. [A fix](a-slow-or-full-node-stops-a-crossing.md) caused it.

## How it showed
One node of three could read no large object. The others crossed a gap without it, and five minutes later loaded and restarted again. Nothing was lost.

## Cause
By reading: a load that takes a node back is called off if that node fails. But after 20 s it counts as slow, and the others switch. When it fails at last, they begin anew.

## What was tried at first
Nothing. Calling such a load off would never take a slow node back, and waiting would hold up the next gap. The fix stays, since without it no node crosses.

## Fix
[A standby keeps a copy until all nodes have the next](../keeping-a-standbys-copy.md). A late node loads the instant that the others did, so they load nothing again.

## Test
`a_node_whose_loads_fail_restarts_no_other`.
