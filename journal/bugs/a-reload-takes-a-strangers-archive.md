# A reload took a stranger's archive, and one that was cut short failed a promotion

Found by a tester of the manuals, as two leads beside manual-3.

## How it showed
`standby --reload` with the place of another cluster replaced the standby's rows by that one's. And `promote`, while nodes followed a peer onto a reloaded copy, failed with "it belongs to another standby" and left them held.

## Cause
A reload compared only the times of two archives. A promotion took the standby's id once, before it waited for the archive.

## Fix
A standby's plan names the cluster that it follows, and a reload is refused for any other. `promote` begins again if it fails and a node then shows up on another copy.

## Test
`a_reload_from_another_clusters_archive_is_refused` and `a_promotion_outlasts_a_reload_that_was_cut_short`.

## Cost
A restored or promoted cluster is another one, so its standby must be emptied first. A promotion that fails says so 4 s later.
A standby that 0.4 loaded knows its origin only once it has reached its archive since its start.
