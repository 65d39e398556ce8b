# A start of 200 nodes at once drowned in comparisons of histories

Found by a run on 200 machines, with 3,200 partitions and release 0.6.

## How it showed

All nodes were killed, each data directory was replaced by its copy, and all were started at once. Nothing served in four minutes.
The first shards' loops were late by 0.6, 2.8, 7 and at last 43 s, and 175 nodes did not answer `/readyz`. On 48 machines the same took 81 s.

## Cause

The profile's addresses were in `fits`, `progress` and `chosen` of `old_disks/quarantine.rs`. A node that starts from a log asks its neighbours to
compare histories, and with 16 partitions a node, most nodes are neighbours. It asked each of them every 100 ms until it was cleared, whether that one had
answered, or had the last question still in its queue. Both the question and the answer searched a tree for every partition and every remembered epoch, of which there are up to 65,536.

So a node got up to 2,000 questions and 2,000 answers a second, and at 0.25 ms each it had no time left. From then on the queues grew, and the first
answers, which would have ended the asking, stood behind the repeats.

The copies were not the cause. **A plain restart asks just as often,** as it does after a power cut, for as long as one neighbour is late or has yet to start.

## Fix

- The pause before a peer is asked again doubles, from 100 ms up to 100 ms for every eight members. So a node gets at most 80 repeats a second in a cluster of any size.
  The first question, and the one after a new connection, go at once. Up to eight members nothing changes.
- `fits` skips the epochs of partitions that the peer does not name by an index, and searches only for the rest.

No message or rule of safety has changed.

| Questions that a node gets in a second, in the tests' cluster | Before | After |
|---|---|---|
| 32 nodes, no answer arrives, originals or copies | 310 | at most 80 |
| 32 nodes, one has yet to start | 300 | at most 80 |
| 200 nodes and 3,200 partitions, one has yet to start, the second second | 235 | 23 |

With the fix, 200 copies in that cluster were whole 5 s after the last had started. A plain restart of them was not run to its end, and the run on real machines has not been repeated.

## Test

`versions/cold_starts.rs` counts the questions.

## Cost

A question that is lost again and again is repeated after 2.5 s on 200 nodes. A node that waits for a peer to be cleared may learn of it that much later.

## What is left

After a restart of all nodes, each partition's recovery calls the roll of all members (`call_roll`). So every node answers once for every partition, and a leader repeats
its query every 150 ms to those that have yet to answer. That is now most of the work: 0.6 to 0.7 s a node at 200 nodes, in a test build on a busy machine.
These repeats do not slow down either, but each costs little, and the first answer ends them.
