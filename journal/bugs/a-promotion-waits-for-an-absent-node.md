# A promotion waits for an absent node

## How it showed

A standby of two was not promoted without one (a tester of the archive, archive-5). `--without` was ignored for a node that died in the promotion, and a disk from before one never joined (a tester of the manual, manual-5 and manual-9).

## Cause

The guard against old disks awaited the absent seed. The command took an earlier decision as it was. A node tried for ever to reach the instant.

## Fix

A process that took part in the promotion awaits no seed. The command forgets a silent node that `--without` names. A node that lacks the instant joins empty.

## Tests and cost

`a_standby_of_two_is_promoted_without_one`, `a_node_that_dies_in_a_promotion_can_be_left_out` and `a_node_that_is_behind_or_on_an_old_disk_costs_no_commits`. No cost.
