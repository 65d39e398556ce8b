# The second after a failure

**The problem.** A silent node is noticed after 0.6 s, and the failover takes a few syncs. Yet at half of the peak, a pause
once cost 1.86 s, and payments that needed nothing of that node had a p99 of 177 to 590 ms, where they are allowed twice their usual 8.

**How we knew why.** A timeline in tenths of a second (`scripts/strain --step 0.1`) showed that nobody else suffered while
the node was silent. They suffered after the failover, and the waits of those who had been stuck went on *rising* then, from 0.7 s to
1.2. A fifth of 0.6 s of load was let go at once on two nodes. Sharing their processors, all of it finished last.

**The wrong guess** had been written down here: "letting new work pass old would help the others, but the old has only 0.4 s of its
own second left". That takes the old work for one lump. But only the oldest has waited 0.6 s, and the youngest hardly at all. Served
oldest first, and merely as fast as it came, *everyone* waits 0.6 s. So the backlog needs no priority, only an order.

## The options

Sixteen nodes at half of the peak just measured, 16,000 connections, one node paused. One run each, from one binary with a switch for each
choice; the host was busy in some, and the peak ranged from 114,000 to 167,000. Waits are in ms, and those of the others are the p99 of the
worst tenth of a second, usually 7 to 13.

| Partners | Let go each turn | Row copies | Longest wait | The others |
|---|---|---|---|---|
| 2 | all | at once | 1,204 | 492 |
| 4 | all | after 1 s | 737 | 141 |
| 2 | 8 | at once | 627 (at a peak of 120,000) | 38 |
| 4 | 8 | at once | 741 | 69 |
| 4 | 8 | after 1 s | 659 | 34, and 35 when the copies began |
| 4 | 3 | after 1 s | 602 | 22, and 47 when they began |
| 4 | 2 | slowly | 782; 848 | 36; 95 |
| 2 | 3 | slowly, after 0.7 s | 922 | 118 |
| **4** | **3** | **slowly, after 0.7 s** | **618** | **28** |
| 4 | 2 | slowly, after 0.7 s | 643 | 19 |
| 8 | 8 | after 1 s | 664 | 80 |
| 8 | 1 | slowly | 725 | 24 |

All three were needed. With eight partners and eight a turn, the whole cluster drained its backlog as fast as it could, and that was worse.
The ring with two partners is on main up to `369e08f`.

**The backlog** (`backlog.rs`) is kept by the node that took over, since only it knows how busy it
is. A window at each sender would do nothing on 200 nodes, where each has less than one transaction waiting for a partition. A schedule that
replays the outage would make everybody wait 0.6 s even in an idle cluster. Neither was built. But a fixed pace is too slow for a hot
partition, so that schedule is the floor: nobody is kept more than a quarter longer than the oldest was.

A transaction that lost a *participant* used to poll for it, and then start again whatever the crowd. Now it *knocks*: it sends an empty
request, which waits in that partition's backlog like any other. That also tells it what polling could not, that a primary whose backup
died can save again. And a partition whose backup is late with an echo starts nothing new, so that nobody waits for it with locks held.

**Places at the gateway** ([since replaced](admission.md)) lapsed after a fixed 0.1 to 0.2 s, and on eight nodes stuck
payments filled them all. We had meant to free a place on word that its node was silent, which needs news from two layers down and from the home. But
the gateway can see enough by itself: a place now lapses after a few times what the others are taking.

**What is left.** The nodes that took over still run near their limit for half a second, so the others' p99 is up to three times the usual, not two
([the figures](benchmarks-until-0.3.md#a-node-fails-at-half-of-the-peak)). Next we would try six or eight partners, with a pace that the cluster shares. We blamed a
spike after a kill on the floor under the pace, but raising that floor to 0.3 s changed nothing in three runs each.

## Copying rows

The last spike was the rebuild. It is the receiver that pays, so it now says how busy it is, and the sender narrows its window to suit.
A node that has just been added is idle, and gets rows as fast as before.

Slowing the copy made us look at what depends on its length, and there was a worse trouble. The [floor](the-floor.md) stands still until a
partition is copied. The sender undid all the records since in one turn, and the receiver applied them again in one. By our reckoning the
settlement row's partition, last in a queue of minutes, would have stalled both for seconds and caused the next failover. So the busiest
partition goes first, and both ends work in slices ([`transfer.rs`](../crates/replication/src/replica/transfer.rs)).

**What failed.** On four saturated nodes the gentle pace fell to 4 MB/s, little more than the partitions were writing, and memory grew by 25 MB/s for
as long as the copy lasted. It is now gentle only until the records that wait come to a sixteenth of the rows.

## A node that comes back pushed ahead

One of 12,000 seeds then failed, with a wait of 520 ms after a kill whose failover took 50. The restarted node had not yet heard what time
it was, so its first transactions looked older than all others, and won every conflict for 230 ms. That was not new. Such a node's transactions
are now the youngest, until their home dates them.
