# Cuts for the archive

## The problem

A restore takes the records up to one reading of the hybrid clock. Those are whole transactions, with all that they read. But a client can order two commits on nodes that have not heard
from each other, and the reading can fall between them the wrong way round. With one clock 0.3 s ahead, a client that inserted 1, 2, 3 through four nodes had holes in its restores (listed-11 of 0.6).
No payment may wait for the remedy, and older archives must still restore.

## Options

| Option | Verdict |
|---|---|
| A ticket for every commit | Exact, and published commits have it. It puts one node on the path of every payment |
| Hold the answers for a round trip, once a second | Exact. On 200 machines such pauses [took 70 to 200 ms](ticketed-cuts.md), and payments wait |
| Let every clock run on from the fastest that it has heard | It makes holes rare and proves nothing. A clock that was once fast would keep the cluster ahead for good |
| Move the clocks ahead to the cut, so that a try takes one round trip and not two | It would outdate the tickets, and so make payments wait. Not built |
| **Look for a reading that was a cut by itself, and prove it afterwards** | Chosen. Nobody waits, and a try can fail |

[An earlier entry](beyond-one-backup.md) held that the first node to cross a cut must hold its answers. It overlooked that every answer is held already, for its fsync. A round of questions can fit into that time, and into the gaps between commits.

## The rule

It is in [`archive/cuts.rs`](../crates/transaction/src/archive/cuts.rs). The system partition's shard asks every primary for its clock, and then for the clock of its last synced record.
The lowest of the first is a cut if none of the second is above it. It tries ten times a second, with up to five rounds, and lists the cuts in its segments' headers, where earlier readers ignore them.

- `--as-of` goes back to the last cut, unless there is no commit between its time and the next one. It then shows the cut's time.
- The archive's latest instant is its last cut. So `cluster status`, standbys and promotions all go by cuts, and needed no rule of their own.
- If the last cut is over 0.25 s back, the plain reading is used as before. To go further would lose more acknowledged payments than their order is worth.

## What cannot be done

Take two pairs of replicas, X and Y, whose commits take less than a quarter of the round trip between the pairs. Each commits back to back, and no row is shared. A restore has X's commits up to some x, and Y's up to some y.
Shift all of Y in time by half that round trip, either way, and let the messages between the pairs take up the difference. Every node gets the same input, so the same restore is chosen.
But in one of the runs the commit after x was acknowledged before y began, or the one after y before x began. So no choice is right in all of them, unless a commit waits to hear from the other side.

The same holds while a partition does not answer, since it may be committing. So case 7 of the fault model is narrowed, and stays.

## What is left besides

- A cluster of over 1,024 partitions looks for no cuts, since the questions would load the thread that gives the tickets.
- The cuts of up to a second before a primary changes are dropped, since they cannot be confirmed.
- A standby that is so far behind that one step does not fit in its memory may stop between cuts. That matters only if the archive is lost just then.

## Measured

These restores could still go back by 0.5 s. Four nodes of one core with eight partitions, one clock 0.3 s ahead, and a client that inserts through each node in turn. It was a debug build on a host with five times its load, so the rounds were slow. Each row is 4.5 s.

| Other inserts a second | Tries | Cuts | Restores with a hole |
|--:|--:|--:|--:|
| 0 | 41 | 41 | 0 of 12 |
| 950 | 34 | 11 | 0 of 12 |
| 1,100, which was all that it could do | 30 | 10 | 0 of 13 |

The last column proves little: the build from before had no hole in 49 such restores either, and one in 25 of the tester's case. The evidence for the rule is the simulator's: without the test of the synced clocks, seed 800000000973 restores a later commit without an earlier one.
The tester's case no longer shows. With 1,100 partitions, where there are no cuts, it did not end in ten minutes, so what is left has no case. Nothing was measured at Kestrel's rate, where we expect no cuts.
Its payments are published, so their tickets order them already.

## What it costs

A restore or a promotion has about 50 ms less of the last commits, and at most 0.25 s less. One that is asked for the very moment after a commit can lack that commit, if another followed within 0.1 s.
Each partition answers 20 to 50 questions a second, fewer beyond 80 partitions, and logs one more empty record a second.
