# Open: a standby node whose loads fail late has the others load again and again

Found by a tester of the fixes, stragglers-5. [A fix](a-slow-or-full-node-stops-a-crossing.md) caused it.

## How it showed
One node of three could read no large object. The others crossed a gap without it, and five minutes later loaded and restarted again. Nothing was lost.

## Cause
By reading: a load that takes a node back is called off if that node fails. But after 20 s it counts as slow, and the others switch. When it fails at last, they begin anew.

## What was tried
Nothing. Calling such a load off would never take a slow node back, and waiting would hold up the next gap. The fix stays, since without it no node crosses.

## Test
`tests/known-issues/cases/standby/slow-a-failing-node-restarts-the-others-for-ever.py`.
