# Commits that come together take every node past its memory limit

Found by a tester of overload, overload-2, in 0.4.

**How it showed.** Six loaders that committed 40 MB each at the same time took three nodes from 260 MiB to about 760, under a limit of 512.

**Cause.** Open transactions could hold four fifths of the free memory, with nothing kept back for their commits.

A first guess was that only the overlap mattered, so that big commits could take turns. But one transaction of 240 MB also took the nodes from about 200 MiB to 568,
and they stayed there. A node grows by four to six times what is written in its primaries: it logs those rows twice, and is the backup of as many again.

**Fix.** `sql/src/commit_room.rs`, after every job. The rows that a node's open transactions have written may be a tenth of its free memory, or a 32nd of its limit.
Small branches count too. Only big writers are refused, and a coordinator knows one that is spread thinly by what it has sent.
A sixth was tried first, and let 250 small loads reach 270 MiB of 256. An eighth let them reach 258 once, on a starved host.

At first this also refused an update of 150 MB in one partition of a node with 1,200 MiB, which had worked. Such a branch is committed in slices, so what it has beyond 8 MiB counts by a quarter.

**Tests.** `budget::together::commits_of_a_few_big_loads` and `commits_of_many_small_loads` failed before the fix.

**Cost.** The largest transaction is smaller. Those that it now refuses were near to passing the limit, or passed it.

## A backup with less room

A primary went by its own node's room, and heard only whether its backup's was full. One load of 300 MB through a node of 8 GiB took its backup past a limit of 256 MiB.

A backup now sends its primaries the `Holdings` that it sends the placement driver, which needs no new message. Where it has under two thirds of its primary's room, writers get a tenth of that. A seventh was too much.
Scaling the primary's allowance by the two nodes' ratio was tried first, and let 206 MB through, since the primary's capacity was probably its disk's.

`a_big_commit_beside_a_backup_with_little_room` was seen to fail. The cost is one small message from each node to each partner, at each report.

## Many primaries

Each primary had the whole of that allowance: four loaded 7 MB each for a backup that had room for one. And a primary held all its writes against it, so a load in other partitions had small ones refused.

A shard now reserves room on the backup before a big writer goes on (`sql/src/backup_room.rs`). The backup adds up the reservations, which are leases of 5 s. A writer that would fit but for others waits for up to a second.
Two simpler designs were rejected by reasoning. An even share for each primary would cut the largest transaction to a quarter or less, even on equal nodes. A periodic report of the backup's room comes too late for loads that begin together.

`big_commits_of_many_primaries_beside_a_backup_with_little_room` and `a_load_elsewhere_takes_none_of_a_small_backups_room` were seen to fail, the first by what it admitted.
The cost is a round trip for a job that adds over 128 kB to a big transaction, and a new request in cluster version 5.

## Smaller writers

Each primary's smaller writers had a sixteenth of the backup's room without a reservation, and any node 1 MiB. Many primaries together took a backup past its limit by up to 12%.
They now reserve too, from a pool of their own, so that a load cannot have them refused. That replaced both allowances, and the question of whether a backup's room is known yet.

## What is left

Until the upgrade from 0.4 is finalized there are no reservations, and a backup of 0.4 reports no room. A writer of up to 8 kB, and the first 128 kB of each primary's shard, need none.
