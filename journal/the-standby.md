# The standby

## The problem

A restore from [the archive](the-archive.md) takes as long as the rows are large, and needs an archive that may have gone with its region. Promotion should take under 10 s, at any size.
The manual is [docs/operating/standby.md](../docs/operating/standby.md).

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

## Many nodes

At first each node read every manifest and asked every peer, twice a second. With 200 nodes and eight volumes each, that is 640,000 reads and 80,000 requests a second (by arithmetic).

| Option | Against |
|---|---|
| Only conditional reads | Each node's latest manifest changes every second, so it stays quadratic |
| The original publishes a summary | Another second of lag, and a fenced writer |
| A tree | Each level adds a period, and needs its own repair |
| **One node leads** | It answers four requests a second for each node |

The leader is the first by name that answers. It rereads the manifests whose tags have changed, asks all peers, and tells each how far to apply and which segments to fetch. That is about 400 reads and 1,200 requests a second.
A node that is far behind, or gets no answer, does as before. It has been run with four nodes at most.

## How it was tried

`crates/server/tests/archive/standby.rs` has payments and draws through kills on both sides, nodes that end at different points, a deleted archive and a power cut; splits, trimming and catching up;
a switch and the way back; a dead node; a decision that reached one node; and a gap and an emptied disk.

Two rules were taken out by hand, and each made a test fail: the hold, and the common instant in place of each node's own.

A repeated `promote` failed if the first decision came to light while it ran. It now looks again before it gives up.

## What comes next

1. [Its lag and its promotion](the-archive.md#what-it-costs) have been timed only on three nodes.
2. The checker promotes one under load, but breaks only its original. Checkpoints have been cut short only by chance.
3. Records are applied on one thread.
4. It should cross a gap, and refill an emptied node, without `--reload`.
5. The old cluster could fence itself if it found a mark in its archive. That would not help where it matters most, when it cannot reach the archive.
