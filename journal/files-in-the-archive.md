# Files in the archive

A cluster with [cold rows](cold-rows.md) could not be archived: its bases and records name [files](cold-files.md) that the archive did not have.
So history that had left memory had two copies, no restore and no standby.

## What is stored

| Object | What it has |
|---|---|
| `files/PARTITION/NAME` | A file, once, as it is on the disks. It has no seal, since its own key is in the sealed record or base that names it |
| `lists/PARTITION/CLOCK-ID` | The files and open jobs of one base. Only pruning reads it |

Manifests, segments and bases keep their formats, so an archive without files is what release 0.5 wrote.

| Option | Why not |
|---|---|
| Files only in bases, with `Finish` ignored by a replay | A restore would need memory for six hours of history, and a standby would have to flush by itself |
| Manifests that list files, as first planned | A manifest is written whole each second. At Kestrel's rate a volume would list some thousands of files |

## Holding files until they are stored

A merge can replace a file before the shipper has come, and in an outage it always does. The first plan had the backlog hold a `Run`. But
a replica that is rebuilt in the outage must fetch those files too, and "stocked" must count them. So the `Finish` record adds its new files to
key space 15, and the record that moves the mark takes them out. The rows name them, and no rule of copying or deletion changed.

- A partition's records stop at the first whose files are not stored. The other partitions' go on.
- A merge of over 16 MiB waits for its upload before it finishes, for up to 10 minutes, unless the store is away. Otherwise a merge of 10 GB would be 100 s of lag.
  A flush never waits, since memory would fill.
- A `Finish` whose files are not held leaves a gap, and so a new base. That happens only before the first base, or once the disk has no room.
- If no node can read a file for 10 minutes, the same.

## Pruning

The first plan deleted a day-old file that no kept manifest names. That trusts two clocks, and fails if an upload waits a day for its record.
The rule that was built has no clock. A job's number is now the LSN of its `Begin`, so a base's own record id says which jobs had begun by then.
**A file goes if its job had ended by the oldest kept base, and no kept base names it.** That also takes the files of canceled jobs, and late uploads.

[The model](../crates/replication/tests/versions/pruning.rs) runs the real rule on every history of seven records, with each state as the oldest base.

| Rule | Mutant |
|---|---|
| The oldest base's files stay | `prune-named-files` |
| So do those of its open jobs, and of later jobs | `prune-open-jobs`, `prune-later-jobs` |
| Ids are not compared in order. A `Begin` that is pending at a change of epoch has an id from the earlier one | `prune-pending-jobs` |
| LSNs go back at an accepted loss | `prune-jobs-after-loss` |
| Such a loss also brings files back, so later bases count too | `prune-later-bases` |
| A restored cluster's first files have another log's jobs. They go once a deleted base named them | `prune-inherited-files` |

A list that is missing or damaged stops the pruning of its partition's files until a later base is the oldest.

**One race is left.** An operator accepts a loss that takes a log back by more than the time to keep, while a prune that began earlier is deleting a file of that old state.
The new base may then count on that file. The next base stores it again, as it does any file that is missing.

## Reading

| Reader | What it does |
|---|---|
| A restore | Fetches the files that the rows name at the instant, and checks every byte. `--check` does the same and keeps none |
| `--table` | Fetches only that table's, into memory |
| A standby | Fetches a file before it logs the record, and deletes it once the applied rows have let go of it. A reload takes hard links to the files that it has |
| A running node | Asks the archive after every other node. For a file that no read awaits, only at the second try: usually it has just been merged away, and a silent store would hold up the other fetches |

## What was measured

One run, with a debug build on an overloaded host, and all disks in memory. Three nodes with `--memory-limit 400MiB` and a standby of two took 340,000 rows of 2 kB with random keys, and split once.
The store was away for about a minute of that, in which a node was killed.

| | |
|---|---|
| The lag while the store was there, at each of four readings | 1 s or less |
| The most files that a node kept for the archive, at the end of the outage | 575 MB |
| The most memory that a node used | 313 MiB |
| Gaps | None. The promoted standby had the same rows |

No rate or latency of payments was measured, with or without an outage.

## What is left

- A file that rots in the archive keeps its length, so no base replaces it. `restore --check` names it. Delete it, and the next base stores it again.
- A restore copies all files before it serves. It could serve at once, and fetch them as a new replica does.
- `--table` holds the table's files in memory.
- No test in the project has a merge that is large enough to wait for its upload.
