# A new partition that moves and then fails over leaves a gap in the archive

## How it showed

In seed 1208420140016, at `e08ec84d`, the archive lacks a partition's first 22 records. Seed 1208420140006 has the same symptom, and was not traced. The cluster lost nothing.

## Cause

This is read from the trace and the code. A node that had just restarted gave birth to the partition, and a split filled it within 0.3 s, before any shipper had marked it.
Then its backup was moved. `History::unarchived_through` sends a learner the backlog of a partition that is marked or unfilled, and this was neither. The learner took over 0.2 s later.

## The fix

| Option | Against |
|---|---|
| Send the backlog whenever there is one | Adds to every young partition's snapshots and checkpoints where there is no archive. An unmarked backlog is also dropped after 4 MB or 10 s |
| The child fetches the catalog before it takes rows | A trip to the system partition for each child, with or without an archive |
| **A split whose first parent is marked marks its children, before it empties them** | One more round trip for each wave, only while archiving |

So a child is always marked or unfilled. If the parent has no mark yet, the archive has no instant that a gap could follow.

## Test

`a_child_whose_node_knows_of_no_archive_is_marked_before_it_has_rows`, in the transaction crate, catches the mutant `archive-child-mark`.
