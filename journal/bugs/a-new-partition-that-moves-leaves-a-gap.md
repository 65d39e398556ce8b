# A new partition that moves and then fails over leaves a gap in the archive

## How it showed

In seed 1208420140016, at `e08ec84d`, the archive lacks a partition's first 22 records. Seed 1208420140006 has the same symptom, and was not traced. The cluster lost nothing.

## Cause

This is read from the trace and the code. A node that had just restarted gave birth to the partition, and a split filled it within 0.3 s, before any shipper had marked it.
Then its backup was moved. `History::unarchived_through` sends a learner the backlog of a partition that is marked or unfilled, and this was neither. The learner took over 0.2 s later.

## Open

Send the backlog whenever there is one. That also adds to every young partition's snapshots and checkpoints where there is no archive, and was not tried.
