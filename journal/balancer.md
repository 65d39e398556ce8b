# The balancer

## The problem

Four wishes pull against each other.

- Nodes should end within 15% of an even share of primaries and of copies.
- Few rows should move.
- Each node should hold copies with only a few others (its **partners**). Between machines a packet
  costs more than a payment's own work, so replication must travel in few, full batches; and every
  pair of partners is a pair of disks that must not fail together.
- Noise in the load must not move anything back and forth.

The balancer also changes hands whenever the system partition does, so it should remember nothing.

## Options

**Compute the placement from the list of nodes** (a ring with equal arcs, or rendezvous hashing).
Not built. Equal arcs shift nearly every boundary when one node joins. Rendezvous hashing moves
little, but gives a node about as many partners as it has copies.

**Improve the placement that exists.** Built. It is a pure function in three steps: pairs of holders
by count alone, then which of the two is primary by load, then arbiters. A new cluster starts as a
ring, with four partners a node, which are also its only heartbeat peers. It had two partners, until we saw
[what they inherit in a failure](the-second-after-a-failure.md).

Two constants decide what it costs. Copies made, at 16 partitions for each of the final nodes:

| Band around the share | Most partners | 100 to 200 nodes, singly | 100 of 200 replaced singly | 1,000 to 1,001 | Most partners seen |
|---|---|---|---|---|---|
| what an exactly even share needs | | 4,373 | 6,200 | 31 | |
| none | 4 | 13,931 | 18,283 | 48 | 6 |
| 5% | 4 | 6,761 | 9,807 | 100 | 4 |
| 10% | 4 | 4,577 | 6,028 | 35 | 4 |
| 10% | 3 | 5,425 | 6,693 | 44 | 3 |
| 10% | any | 4,024 | 5,997 | 29 | 7 |
| **10%, from a ring with four** | **6** | **4,153** | **5,987** | **29** | **6** |

A narrow band is dear because a new node must then take a little from many nodes, and its surplus
partners have to be parted again, by further copies. Four partners cost 14% more than no limit at
worst in these long histories. Three cost 35%.

## Load

Load never causes a copy, only a swap of primary and backup; a chain of swaps carries work past a
neighbour that has no room. A partition under twice the mean load weighs exactly one, so ordinary
noise is invisible. A busier one weighs between 0.85 and 1.3 times its ratio to the mean, and a swap
must be a gain at both ends. That is hysteresis without memory. The price is that a busy node is
relieved a little less than it could be: with one partition 12 times as busy as the rest, its node
keeps 8 others where 5 would be exact.

## Results

`cargo run --release -p shardline-replication --example balancing`, on one core of a shared machine.
Clusters of up to 16 nodes have 256 partitions. The four columns of counts give the least, median and most of
any node. Peers include arbiters. Fewer copies than the even share needs are made where nodes stop
inside the band.

| Change | Copies made | For an exactly even share | Primaries | Copies | Partners | Peers | Slowest plan |
|---|---|---|---|---|---|---|---|
| 16 new | 0 | 0 | 16, 16, 16 | 32, 32, 32 | 4, 4, 4 | 4, 4, 4 | 111µs |
| 8 to 12 | 156 | 170 | 20, 22, 23 | 39, 43, 46 | 3, 5, 6 | 7, 7, 9 | 363µs |
| 8 to 12 to 8 | 326 | 340 | 30, 32, 34 | 63, 64, 65 | 3, 3, 5 | 5, 7, 7 | 378µs |
| 1 to 16, singly | 1129 | 1214 | 15, 16, 17 | 29, 31, 35 | 3, 4, 5 | 6, 8, 10 | 235µs |
| 16 to 3, singly | 793 | 788 | 79, 85, 92 | 167, 172, 173 | 2, 2, 2 | 2, 2, 2 | 194µs |
| 200 to 205 | 145 | 156 | 15, 16, 16 | 29, 32, 32 | 3, 4, 5 | 4, 4, 15 | 2ms |
| 100 to 200, singly | 4153 | 4373 | 15, 16, 17 | 29, 32, 35 | 3, 5, 6 | 4, 10, 22 | 3ms |
| 200, 100 replaced singly | 5987 | 6200 | 15, 16, 17 | 29, 32, 35 | 3, 4, 6 | 4, 8, 17 | 4ms |
| 1000 to 1001 | 29 | 31 | 15, 16, 17 | 29, 32, 32 | 3, 4, 5 | 4, 4, 14 | 12ms |
| 500 to 1000 | 14523 | 16000 | 15, 16, 17 | 29, 33, 35 | 3, 5, 6 | 3, 8, 15 | 58ms |
| 1000 to 500 | 16000 | 16000 | 30, 32, 34 | 62, 63, 70 | 3, 3, 5 | 3, 5, 8 | 20ms |
| 3 to 1000 | 31895 | 31904 | 14, 17, 18 | 29, 32, 35 | 3, 3, 6 | 3, 5, 19 | 238ms |
| 1 to 1000 | 31969 | 31968 | 15, 16, 17 | 29, 32, 35 | 3, 3, 6 | 4, 6, 10 | 2s |
| 16, after a takeover | 14 |  | 16, 17, 18 | 32, 34, 37 | 3, 4, 4 | 3, 4, 5 | 111µs |
| 1000, after a takeover | 20 |  | 16, 16, 17 | 32, 32, 35 | 3, 4, 5 | 4, 4, 6 | 6ms |
| 16, one partition 12 times as busy | 0 |  | 9, 16, 17 | 32, 32, 32 | 4, 4, 4 | 4, 4, 4 | 73µs |
| 1000, loads by Zipf's law | 0 |  | 1, 18, 20 | 32, 32, 32 | 4, 4, 4 | 4, 4, 4 | 8ms |
| 800 + 100 on two machines, 100 join on a third | 7815 |  | 15, 16, 17 | 18, 20, 88 | 3, 3, 20 | 3, 3, 47 | 46ms |

The property tests (`crates/replication/tests/balancer`) passed 40,000 random histories each.

## Pacing the moves

Going from 8 nodes to 12 and back under half of peak load took two to four seconds each way, and p99 was two to
three times its usual value meanwhile. We had blamed the copying. But a move is two or three handovers, and each
pauses its partition for a few syncs. Several hundred pauses in four seconds, among 256 partitions, meet over one
cross-shard payment in a hundred. So the steward now spaces out the moves of busy partitions, by a share of all
partitions a second, since that is what decides how many payments meet a pause. Quiet ones move at once.

Cross-shard p99 of the median half second, in ms, on a machine with nothing else to do. "Usual" is the range of the
spells before, between and after. The highest were mostly before, straight after a run at peak.

| Moves a second | Usual | Adding | Removing |
|---|---|---|---|
| No limit | 8.3 to 20 | 21, for 2 s | 19, for 4 s |
| No limit, and four times the rows in flight | 7.5 to 11 | 19, for 1 s | 27, for 5 s |
| 32 | 5.6 to 7.8 | 12, for 6 s | 15, for 13 s |
| **16** | 7.2 to 23 | 12, for 11 s | 13, for 25 s |

**The window was not too small.** A partition of 1 GB had moved at 78 to 94 MB/s on a busy machine. On a quiet one
it moved at 306 MB/s with the same 512 KiB in flight, and at 491 with 2 MiB. We kept 512 KiB: it meets the target,
and on a slow network a wider window is a longer queue in front of every payment's records.

**Long reads.** A drain waits for reports and backups, and any move for [older transactions](long-waits.md). That let
an idle block hold up a drain for an hour. A partition cannot tell an idle reader from one that is busy elsewhere,
so it tells the reader's node that it is waiting, and that node ends a block which has read nothing for 10 s. Nor
does a move wait for reads that began after it was first tried, or overlapping reports would stop it for good.

## What it does not do

- It counts partitions, not bytes, and takes all nodes to be of one size. Hashing makes partitions
  alike unless one value of a distribution column holds much of the data.
- A machine with over half the nodes can hold only one copy of each partition, so the other nodes get
  more copies and, as in the last row, more partners.
- A busy partition's backup gets no relief.
