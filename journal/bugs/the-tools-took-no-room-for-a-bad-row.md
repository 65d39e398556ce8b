# `backup` and `restore` left out rows when a node was briefly short of memory

## How it showed
Found by a tester of upgrades, upgrade-2 and upgrade-6 of 0.6. A backup of rows of 200 kB saved none. A restore of rows of 8 MB, or beside a paused node, left out up to a third.

## Cause
Both took `53200` for a final refusal, halved their request at once, and blamed the last row. A backup's first pages had 1,024 rows of any size.

## Fix
`Failure::NoRoom` stands for `53200` and `53100`, and `Patience` alone decides how long a passing failure is waited out. A request is still halved first. A single row then waits for up to a minute, with no other request of the tool under way. After that a restore stops, and a backup names the partition.
A backup's first page has 4 rows, and each may be 8 times the last.

## Test
`a_backup_waits_for_a_node_that_has_no_room` and `a_restore_waits_for_a_node_that_has_no_room`, in `backup::room`.

## Cost
A restore or a benchmark's load into a cluster that is too small fails a minute later. A table takes about three more pages.
