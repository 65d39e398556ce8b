# A restored cluster inherits epochs and positions

## How it showed

A tester of the archive: a failover gave 08007 (archive-2), and a consumer missed half of the commits after a promotion (archive-4).

## Cause

The tombstones of replies named the original's epochs. The clock went on from the instant, which was ahead of the time of day, so it gave out the lost commits' positions again.

## Fix

The tombstones are cleared, which is safe since outcome ids are signed with the cluster's id. The clock starts at the instant plus the time since then.

## Tests and cost

`a_new_cluster_gives_out_no_position_that_its_original_has`. The new clock is as far ahead as the original's was.
