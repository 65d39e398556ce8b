# A promotion or a reload loses commits that the standby has

## How it showed

A tester of the manual: `promote` went back to its slowest node, with 0 of 80 commits (manual-1). A reload from a lagging copy of the archive dropped newer commits (manual-3).

## Cause

Neither command compared its instant with what the nodes had.

## Fix

A promotion leaves out nodes that are over 2 s behind, if the others have every partition. A reload to an earlier instant is refused.

## Tests and cost

`a_node_that_is_behind_or_on_an_old_disk_costs_no_commits` and `a_reload_does_not_take_a_standby_back`. The replicas of a node that is left out must be rebuilt.
