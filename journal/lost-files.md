# Files that nobody has

Seeds 1600000000089 and 1602000000152 stuck after an accepted loss. The best replica that was left was a former one: it had the rows, but had
rightly deleted its [files](cold-files.md). The partition was never stocked, so it never moved and the cluster was never whole. The status said only "changing".
A file of the archive's backlog that both replicas lost did the same, until the store had been back for 10 minutes.

| Option | Why not |
|---|---|
| Count the partition as whole, and leave the file named | With random keys every insert falls in the file's range, and gets 58030. Payments would stop for good |
| Treat the replica as incomplete, and empty the partition | The balances are in memory and intact. Only history is lost |
| Drop the file by itself, with no order | A disk that is plugged in again, or a store that comes back, would have saved the rows |
| **Drop it on the operator's order, once no copy can be left** | Chosen. Older versions of its rows come back, and indexes can disagree with their tables. An accepted loss already allows both |

A fetch now keeps what it was told: no copy, a damaged copy, or nothing. It keeps that for the nodes and for the archive apart.

| The file is | It goes when |
|---|---|
| A table's | There is an order, every member has said that it has no copy, and so has the archive, if the partition has one |
| Only the archive's | No member has a sound copy, or one has been silent for 10 minutes. That leaves a gap |

The record needed no new format: it is a merge of one run, whose result lacks the file.

The order for epochs ends as soon as no epoch names the node, which is before any fetch has failed. The directory's `LostWithData` never ends, and would
excuse every later loss. So for files the order lasts 10 minutes, in memory.

The simulator's cold seeds have a new ending, which takes the same files from every disk. The mutants are `files-lost-order`, `files-lost-silence` and `files-lost-no-copy`.

## What is left

- A file that is damaged in the same block everywhere is never given up, since its other blocks are the only copy. Delete it, and give the order. A merge could save those blocks.
- The order must name a node, even if the files were lost without one. A node that is already forgotten will do.
