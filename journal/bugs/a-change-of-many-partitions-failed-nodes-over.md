# A change to a table of many partitions failed the nodes over

## How it showed

On three nodes, `CREATE INDEX` on an empty table of 500 partitions had no answer in 60 s. The nodes found one another silent, and logged over 4,000 failovers of partitions.
`SELECT 1` waited 2.2 s. 0.2 does the same, and there it waited 4.1 s.

## Cause

Such a change locks a range for each partition and each of their indexes. The lock table kept all ranges in one list, and went through it for each request and each release, with no pause.
Comparing keys was about half of a node's profile.

## Fix

Granted ranges are kept by space, in `locks/ranges.rs`, and a request looks only at those of its own. Ranges that span spaces, as a split's does, and empty ones are compared with everything, as before.
Ranges that are waited for have their own list, and each owner's are counted as they come and go. Every search finds the same ranges in the same order, so no decision and no order of grants changes.

The same `CREATE INDEX` now takes 4 s in a debug build, and `SELECT 1` waits 0.3 s. Nothing was failed over as the table grew to 1,000 partitions, was indexed, and was dropped.

## Test

`a_range_is_not_compared_with_those_of_other_spaces`, in `locks`, allows 20,000 comparisons for 3,000 ranges. Without the fix there were 14 million.
`the_index_of_ranges_finds_what_a_list_would_in_its_order` checks the index against a plain list.

## Cost

An allocation for the first range in a space. While a range that spans spaces is held, each search sorts the ranges that it looks at. Not measured.

## A second fix

With 2,000 partitions a release build still failed nodes over, again and again. A new partition and `DROP INDEX` had no answer in 40 s, and `SELECT 1` waited up to 14 s.
All of a node's partitions took, freed and logged those locks in one turn, and several steps were quadratic.

- Ranges are taken 512 to a turn. A branch that has so many is *wide*, and waits for a turn of its own before it gives them back, prepares or ends.
- A try is longer by the time that this takes, or it would be made in vain.
- The schema's locked keys are kept apart, where a range does not look through them. Barriers are kept by owner, and sets replace three searches of lists.

The same statements now take 1 to 2 s in a debug build on a crowded machine. `SELECT 1` waited 0.36 s at most, and nothing was failed over.
`a_change_of_thousands_of_spaces_takes_and_frees_its_locks_over_many_turns` and `a_changes_ranges_are_not_compared_with_its_parts_of_the_schema`, in `transaction`, fail without it.

Behind an idle block, each try holds up such a table's other users for 2 ms more for each 512 tables and indexes in each partition. Finding a key's queue takes one more comparison. No format changed.

## A third fix, for drops

A drop of 4,000 partitions, or of 300 with 31 indexes each, still failed nodes over. The system partition went through all its writes for each space that was cleared, each dropped index
was looked for in every table without a pause, and the ranges were encoded for all partitions in one turn. The first is skipped where nothing was written, and the others now pause.

The drop of those 9,600 tables and indexes had no answer in 30 s, with 1,200 failovers of partitions. It now takes 2.4 s in that debug build, `SELECT 1` waits 0.4 s, and nothing is failed over.
`a_drop_of_thousands_of_spaces_sends_its_ranges_to_one_partition_in_a_turn` fails without the last of these. The other two have only the drops in `slow-a-change-of-many-partitions-holds-a-node.py`.

## A second reading

The simulator never locks 512 ranges, so its seeds do not reach the second and third fixes. With one range to a turn, 9,000 seeds gave no wrong answer, nor did 5,000 with every sending of ranges paced too.
In both, seed 2972 had a truncation wait 0.72 to 0.74 s among deadlocking scans, which is over its limit. It passes at the real pace, and was not traced further.
Real clusters with two tables of over 600 spaces each lost no payment and kept no lock, through changes, drops and re-creations beside cancels, timeouts, kills, pauses, restarts of all nodes and added nodes.

The rewritten case is as strict as its two earlier versions. It has the statements of both and the same 0.5 s, and also fails on any error or failover. Its 4 GiB and its timeout of 60 s excuse nothing that they checked.
On a release build without these fixes, it and the version before it showed, and the first did not. With the fixes, in a debug build, none of the three did.
It had one gap, now closed: a `SELECT 1` that was still unanswered after the last statement was not counted. It now also goes on to a larger table, so that it shows what is left.

## A fourth fix, with cluster version 5

For listed-33, a profile at 15,000 tables and indexes showed turns of 0.1 to 0.3 s, each of which took, freed or encoded one partition's ranges. More pacing would not have made them fewer.
But those spaces are mostly consecutive. So above 512 ranges, up to 256 neighbours are now locked as one *run* (`locks/runs.rs`), which the lock table finds by its group.

`a_change_of_consecutive_spaces_takes_few_locks_and_waits_for_a_user_of_any` has 24,000 spaces. The two tests of pacing now use every other space, so that their ranges cannot be joined.
A deadlock's report may name a run's first table for the one that was wanted.

A drop of 25,000 still had a turn of 0.9 s, which encoded three lists of its spaces for each partition, and nodes were found silent. Those lists are now sent as runs too (`catalog/wide.rs`).
`a_drop_of_consecutive_spaces_sends_few_bytes_and_empties_them_all` fails without that.

Beside 50 new partitions at 16,000 tables and indexes, `SELECT 1` waited up to 0.8 s before, and 0.2 s after. Both were debug builds on a crowded machine.

## What is left

`slow-a-change-of-many-partitions-holds-a-node.py` still showed, at about 17,000, on a machine with twice as much work as cores. `SELECT 1` had waited only 0.2 s, but partitions were failed over.
In an earlier such run that was for a node's lack of CPU, and not for its silence. It has not been run on a quiet machine, or in a release build.

Others still wait longer the more is changed: 0.5 s at 25,000, before the lists were sent as runs. Each shard decodes a new schema, and each partition logs every space that is dropped.
Spaces that are not consecutive gain nothing, nor does a cluster before `cluster finalize`. A request for a range also still looks through all locked rows.
