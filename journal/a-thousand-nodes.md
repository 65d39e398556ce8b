# Cuts, counters and splits among a thousand nodes

**The problem.** In the simulator, 1,000 nodes did 175,000 of 1,100,000 transactions a second. Counters were shared out too late, and a wide cut sent 15 MB. A doubling of 3,200 partitions was 3,200 commits, each in every partition.

## Cuts

Members now get only the highest stamp. That is sound because all of them resume above it, and none decides within the scope in between.
They must still tell a member's stamp from a stranger's, or a commit that was answered before the cut could be left out.

| Who is a member | Verdict |
|---|---|
| Assume that all are, if the members lead every partition | A deposed primary counts its partition too. Unsound |
| A Bloom filter | It errs in the unsafe direction |
| A bitmap over the directory | Nodes' directories differ while members come and go, and shards are not in it |
| **A roster that members keep, and the differences from it** | Exact. The whole list is sent again only when an eighth of it has changed |

Two more things grew with the square. Each reader was told of every pin, and released every node's; now only those in its own scope. And 33 point reads made a cut wide, which held every commit and so made more reads ask for cuts; now they wait their turn.
None of the three was timed by itself.

## Counters

Kestrel on 200 simulated nodes, offered 220,000 a second from the first instant. One seed, 200,000 riders, and the books unchecked. The p99 is of all transactions that were due in that second, in ms.

| A counter is shared out | First second | Second | Third |
|---|--:|--:|--:|
| At 24,000 additions in one second (and the old cuts) | 1,098 | 392 | 79 |
| At 4,800 | 1,138 | 352 | 77 |
| **At that rate, as judged from 128 additions** | 139 | 69 | not run |

The lower threshold alone did nothing for a sudden load. The hot row's machine gets twice the packets that it can handle, so by the time that it has counted 4,800, its offers wait behind a long queue.
Both rules apply from 2,048 partitions on. In a small cluster additions share packets, and a burst after a stall would pass for a surge.

## Splits

One transaction now splits up to a sixteenth of the partitions, and at most one on a node. The first parent coordinates. The others copy in tasks of their own, and keep catching up while the slowest copies.
They are locked as a change of schema locks its tables, so that a wave gives way rather than cost a block its transaction. A fault anywhere aborts the wave, so the next is a quarter of the size. A doubling has not been timed.

- **What failed first:** a participant's handle is good for one step, so every wave aborted as its second parent finished. The fault seeds found that as a stall.
- **Found by reading:** a pin that was made before a split's last catch-up, and then took in its commit, would have swapped in old shadows and lacked rows. The whole commit had to fit in one pause. Paused pins now follow the shadows. No test has shown that race.

## Attack

Reading the cuts found nothing. Reading the waves found that [a child took rows from an aborted split](bugs/a-child-took-rows-from-an-aborted-split.md).
`highest-stamp`, `wave-locks` and `split-catch-up` each fall within three seeds. Three other mutants named their tests without a module, so the runner looked in the wrong crate.
That a paused pin follows the shadows now has a test, and the mutant `paused-pin-shadows`.
