# A restored cluster's slot takes its original's position

Found by a tester of the known issues, listed-12 of 0.6.

## How it showed

A cluster was restored from before `cluster finalize`. Of 1,500 positions, 1,390 were in both histories, and one of the original's skipped nearly all commits.

## Cause

Below cluster version 6 the new cluster got no [gap in its LSNs](../lsns-after-a-restore.md), since release 0.5 might still run it.

## Fix

This release runs no cluster below version 6, so every restored or promoted one gets the gap. Those that an earlier release began without one stay so.

## Tests and cost

`the_heir_of_a_cluster_below_version_6_has_a_gap_in_its_lsns`. It costs nothing.
