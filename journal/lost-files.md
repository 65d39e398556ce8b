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

## An attack on the rule

Somebody who had not written the rule read it against its invariant, and found one way through. A file that has long been lacking is asked for only once a minute, and an order acted on the last answers.
So if a node brought the file back, and an order came within that minute for any reason, the rows were dropped though a sound copy was there. The test lost 20 rows of 90.
Now only a round of questions that began after the order counts. The mutant is `files-lost-old-answers`.

These held, by reading: a verdict from an earlier term, a copy that moves during a round, a late `NoFile`, a holder that is replaying its log, and an archive whose directory is not mounted.

## Files that were not lost

With tiny files and an archive, nodes logged "no node has a sound copy" of dozens of files. The first guess was that they had been merged away. A build that logged who wanted each file showed otherwise.
In one run of the checker, all 33 were files that a job had *offered* to the archive before it finished. A split's commit or a change of primary cancels such a job, and its files are then rightly deleted.

The shipper holds a run to keep its files. But an offer's run was made apart from the rows, so the node did not know that anything held it, and deleted the files under the upload. Offers are now watched like any other run (`files-offers-pinned`).
The same run of the checker then logged none, and nor did one with more kinds of fault.

The test for that found something worse. A node with no other file of the partition dropped its record of failed fetches at each tick, so such a read never ended. Sixteen of those would have stopped all that node's uploads. A read that waits now keeps the record.

## A holder that is away

A read failed with `58030` after 3 s, whatever the nodes had said. Now that needs every node and the archive to have answered. Otherwise it is `Abort::FileAway`, which is retried like a lost partition, and gives `40001` after 10 s.
To go on waiting inside the read would keep its locks for as long as the node is down. `Abort::Lost` would have told the client that the partition had no primary.

## What is left

- A file that is damaged in the same block everywhere is never given up, since its other blocks are the only copy. Delete it, and give the order. A merge could save those blocks.
- The order must name a node, even if the files were lost without one. A node that is already forgotten will do.
