# Snapshots without clocks

**The problem.** There were two ways to read without stopping writers, and neither worked at scale. A report locked its tables in every partition for an
instant, which at 200 machines was seconds. A [validated read of a hot row](reading-a-hot-row.md) never once succeeded there, and took 6.4 s in the simulation. Both are last seen at `e05b649`'s parent.

Without clocks or a sequencer, somebody has to pause for a strictly serializable snapshot.

| Option | Against |
|---|---|
| Lamport timestamps, with a barrier that holds back acknowledgements | It frees locks sooner, but needs old versions of every row. On paper only. |
| Writers of a *watched* row are stamped at that row's node | Two more messages for each of the hot row's payments, on its busiest node. On paper only. |
| **A cut**: pause commit *decisions* for one round trip, pin the trees, and let each pin take in what was decided before | A pause, and a round trip to the slowest node |

The store's trees are copy-on-write, so a pin is free. A cut for a few partitions pauses only the decisions that involve them.

| Beside 40,000 payments a second on 16 nodes | Payments' p99, ms |
|---|---:|
| Nothing | 12 to 17 |
| Reports | 13 to 18 |
| A dashboard | 12 to 18 |

## What failed

- **Cuts back to back.** On 200 simulated nodes they paused 37,000 commits a second, and the cross-shard p50 / p99 went from 42 / 254 to 65 / 579 ms.
  The leader now rests for longer the longer its pauses are. Resting too long starved the settlement row's readers instead, so after a narrow cut it is twice the pause at most.
- **A cut nearly always lacked some partition,** since in a large cluster one is always moving. After one such cut, moves are held for a moment.
- **A slow leader paused everybody.** In seed 6730 a lossy machine had lost its partitions but went on leading cuts, whose pauses overlapped for 570 ms. Now only a primary leads, and a pause names its epoch, so that one from a deposed primary is ignored. We first ignored any node that led nothing by the member's routes, and seed 5541 showed a restarted member whose routes were simply old.

## The miss

We wanted the settlement row read in 100 ms at p99 on 200 nodes. It takes about 200 in the simulation, and took 463 on real machines. Every node may be
deciding a payment to that row, so a cut needs two rounds to the slowest of 200. Only watching would avoid that, and it is what we would try next.

Large clusters have since [stopped pausing](ticketed-cuts.md). [How cuts were checked](checking-cuts.md) is an entry of its own.
