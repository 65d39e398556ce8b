# The standby

## The problem

A restore from [the archive](the-archive.md) takes as long as the rows are large, and needs an archive that may have gone with its region. Promotion should take under 10 s, at any size.
The manual is [docs/standby.md](../docs/standby.md).

## Where the rows are

| Option | Promotion costs |
|---|---|
| In memory, beside an empty cluster; then `Genesis` and a restart | Writing and replaying every row. Meanwhile clients would find an empty database |
| In a draft log; then a restart | A replay of up to twice the rows |
| **In the node's own log, and in its `Replay`** | One fsync, and the start of the shards |

So a standby is a phase of `disk::recover`, with an HTTP port of its own. Its log has replicas, but no directory or epochs until promotion, so it cannot start as a cluster by mistake.
The plan, the position and the fetched records are *notes* in that log (`Entry::Note`). They change atomically with the rows, and one rule of checkpoints covers both.

The first design kept fetched records as each replica's uncommitted tail. As notes they are written twice, but nothing is ever truncated. A partition that a doubling adds stays on its parent's nodes, so nothing moves.

## Agreeing on the instant

A node can be promoted to any clock from what it has *applied* to what it has *fetched*. It applies up to the least that its peers have fetched. A silent peer counts for a minute, and after that only if some partition would otherwise have no replica.

`cluster promote` has each node log a hold, and then gives all the least fetched clock. The decision has a new cluster id, so nodes with different instants could never form one cluster.
A node that misses it learns it from a peer. One that is left out is marked lost, as by `cluster forget`. That takes `--without`, since a timeout would give up a replica for one slow answer.

Sequences needed no change. A ceiling is durable before its numbers leave, so its record's clock is below that of any row with one of them.

The time that promotion prints [is a lower bound](bugs/a-restore-names-a-later-time-than-it-has.md).

## How it was tried

`crates/server/tests/archive/standby.rs` has payments and draws through kills on both sides, nodes that end at different points, a deleted archive and a power cut; splits, trimming and catching up;
a switch and the way back; a dead node; a decision that reached one node; and a gap and an emptied disk.

Two rules were taken out by hand, and each made a test fail: the hold, and the common instant in place of each node's own.

A repeated `promote` failed if the first decision came to light while it ran. It now looks again before it gives up.

## What comes next

1. **No target has been measured:** neither a lag under 5 s at half the peak, nor a promotion under 10 s. If the archive is gone, 4 s of that are spent waiting for it. Neither S3 nor certificates have been tried with a standby.
2. The simulator and the checker know nothing of it. Checkpoints have been cut short only by chance.
3. Twice a second each node reads every manifest, and asks every peer. Hundreds of nodes need a tree, and conditional reads. Records are applied on one thread.
4. It should cross a gap, and refill an emptied node, without `--reload`.
5. The old cluster could fence itself if it found a mark in its archive. That would not help where it matters most, when it cannot reach the archive.
