# A standby goes back in time, and deletes its newer copy

Found by a tester of the operator's tools, operator-2 and operator-5, in 0.6.

## How it showed

After `standby --reload`, or after a node had returned from a long absence, a promotion lacked over 1,000 payments that the standby had held.

## Cause

The old copy goes on following while the next is loaded, so the next begins behind it. A reload set the old one aside where no promotion could use it.
A crossing deleted it once all nodes had any instant of the next. Both assumed that an old copy has stopped at a gap.

## Fix

A reload keeps the old copy as a crossing does, even if the nodes have changed. A kept copy is deleted only once every node has fetched as far in the copy in use, or a promotion has gone as far.
`standby --reload` waits for that. A promotion already took the copy that reaches furthest.

To let the new copy follow before it is installed would keep the lag low too, but needs the rows in memory twice.

A node whose disk is too full to fetch still gives its old copies up once the new one is whole. Otherwise the new one could never catch up.

## Tests and cost

`a_copy_is_kept_until_the_next_has_passed_it`, and the two tests `the_old_copy_is_promoted_after_a_reload_…`. A reload returns later, and old copies stay on disk for longer.
