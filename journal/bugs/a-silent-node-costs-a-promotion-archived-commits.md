# One silent node cost a promotion archived commits

Found by a tester of the fixes, stragglers-2. 0.4 has it too.

## How it showed
The store fell silent for one standby node of three, 80 MB were written, and the original was lost. `promote` warned and succeeded, with 161 to 184 of 200 archived rows.

## Cause
The others apply nothing that such a node lacks for a minute, and stop fetching once that fills an eighth of their memory. The command took their stop for a lost store.

## Fix
It waits while nodes are held back by others that can be spared, unless nothing is applied for two minutes. They go on by themselves, and the slow one is left out.

The first try renewed the command's patience only as that ran out. It failed 2 runs of 5, in which the patience ended just after the nodes went on.
Their bytes did not renew it, since each stop had counted as a failed reading. Those stops no longer count.

## Test
`a_promotion_waits_for_nodes_that_a_silent_one_holds_back`.

## Cost
Such a promotion takes about a minute more. Nodes of 0.4 cannot say what can be spared, so a standby that has only those is not waited for.
