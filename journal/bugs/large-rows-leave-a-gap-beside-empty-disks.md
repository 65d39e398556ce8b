# An outage with large rows leaves a gap, though the disks are empty

Found by a tester of storage, storage-5 of 0.6.

## How it showed
Four clients stored and deleted documents of 5 MiB in an outage. Replicas dropped their records about 150 times, while the backlog's files took 0.4 MB.

## Cause
A backup replica hears of the commit point only with the next record. So in each quiet partition it kept the last spill's records, and also the undo data of the last `DELETE`, which is the whole row.
That made the nodes short of memory, and such a node dropped all but a 128th of its limit, though spills were taking the rest.

A wrong guess: an empty record after each spill, and waits for the writers, changed nothing. The undo data was the larger part, and it is kept with or without an archive.

## Fix
- An idle primary adds an empty record if its last ones were large, replaced much, or changed a whole space, as a spill or a `TRUNCATE` does.
- While spills get anywhere, a node keeps its backlog up to the whole room, unless its memory is exhausted.
- At half of that room, writes of over 16 kB wait before they are logged. From cluster version 7, a backup replica's node can ask for that too (`BacklogsUnspilled`).

A backup replica that has dropped records still does not fetch them again before a planned move.

## Test
`the_backup_replicas_of_quiet_partitions_free_what_has_been_spilled`. The tester's case drops nothing on a debug build.

## Eight writers of 12 MiB
On an optimised build of bc2913bd, the tester's case left a gap in 5 runs of 5, on a busy machine.
In one, backup replicas dropped their records 91 times and primaries 6 times. Its writers are faster there, and may outrun the waits. That was not traced.

On an optimised build of 892cd5f3 and a far busier machine, those writers dropped nothing in two runs. So the case now has eight writers of 12 MiB, which make that build drop records too.
All waiting writers go on at once when the backlog falls under half of its room, and together they bring more than the other half.

Tried, and taken out again: to keep up to 3/8 of the memory while spills get anywhere, however little is left. Primaries still dropped 4 and 6 backlogs in two runs, against 1 in one run without it, and the gap stayed.
One warning showed spills under way and 73 MiB left. So the node's memory is probably exhausted for a moment, which cuts the limit to a 128th.

Those writers take a node of 512 MiB to 390 with no archive at all, and at most three of them fit in the room for commits. So letting them go one at a time had little to gain.
The backlog of 96 MiB came on top, and several spills at once, each with its record in memory a few times over. The node touched its limit for a moment, and in that moment dropped everything.

- While spills get anywhere, the room that a backlog has had stays its own for 5 to 10 s (`RecentRoom`). That is at most half of the memory that was left, since small writers never wait.
- Large writes wait from a quarter of the room, and their answers from a sixth.
- Records of over 4 MiB are spilled one at a time, unless several fit in an eighth of the memory that is left.

| 25 s on a debug build, one run each | Drops by backup replicas, and by primaries | Peak, MiB of 512 | Documents stored |
|---|---|---|---|
| Before | 25, 5 | 518 | 61 |
| After | 0, 0 | 463 | 52 |

The three changes were not measured apart. The test is `memory_that_is_short_for_a_moment_costs_no_records_while_they_can_be_spilled`.

## Cost
One empty record when a partition falls idle after a large write. In an outage, large writes may wait with their locks. A node that a backlog has made full may refuse new rows for up to 10 s before it drops that.
