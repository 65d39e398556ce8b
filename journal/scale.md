# What 12 and 50 machines say about 200

**The plan** was Kestrel on 12, 50 and 200 machines. We got 12, then 46 for five minutes, and 55 at the very end.
Other requests, ten minutes apart, were refused. So we asked those machines the questions that 200 would have
answered, sometimes with many nodes on each. The runs are in [the benchmarks](../docs/benchmarks.md#separate-machines).

## Where a payment's time goes

The target is five bare round trips. In the quietest run on 12 machines one took 1.31 ms, and a sync 0.40 ms.

| | In series | Which would take | Measured p50 | With a direct client |
|---|---|---|---|---|
| Reading a balance | 3 trips | 3.9 ms | 4.9 ms | 3.0 ms |
| A tap | 3 trips and a sync | 4.3 ms | 5.8 ms | 3.8 ms |
| A cross-shard payment | 5 trips and 2 syncs | 7.4 ms | 11.1 ms | 8.3 ms |

So a trip really costs about 1.7 ms, and a sync, with its two hand-overs between threads, 0.8 ms. That makes
10 ms; we put the rest down to waiting for the slower of two participants. It is not queueing: at 50 a second a
node, a payment took 10.7 ms. A node's thread used a third of a core, and the tunnel under it more.

| Tried | Result | |
|---|---|---|
| **A client that goes straight to the home** | p50 a quarter lower, and a quarter fewer packets | [Kept](../docs/clients.md#going-straight-to-the-home) |
| The node spins for 1 ms before it sleeps | 9.6 ms against 11.1 once. Then, in turn: 18.9, 17.5, 23.8 against 17.4, 16.5, 22.0 | Dropped |
| The same for 0.15 ms | 17.8, 26.9, 24.8 in those turns | Dropped |
| No core ever idles, to spare all wake-ups | 49 ms, and the bare trip 3.0 ms | Dropped |
| Holding back TCP's acknowledgements between nodes | About a tenth fewer packets with 48 nodes; no shorter waits | Dropped |
| Coordinating at the gateway | 6% ([round-trips.md](round-trips.md)) | Dropped |

**Wrong guesses.** We blamed wake-ups from idle, and the first run with spinning agreed. But these machines
seem to be charged for the time that they burn: with every core busy, the host took a tenth from nearly all of
them. One pair of runs shows nothing here, since the same commit gave a p50 from 11 to 36 ms as the hosts'
other guests came and went. We also took the many bare acknowledgements for the peers'. By their number most are
on the clients' connections, each of which is idle for longer than TCP waits.

**The direct client** hashes the key itself, because asking the cluster would cost the trip that it saves. With
hundreds of nodes it cannot keep many connections to each, and opening one takes several trips. So it never waits
for one: if none is free it uses any node, which is also all that it needs to do when its map is stale or a node dies.

## What broke on 46 machines

Kestrel itself held, at 6.1 packets a transaction against 5.6 on 12. Founding the cluster took 4 s, and loading
9.6 million rows 2.5 s. Then we raised the settlement row to its 200-machine rate, and the cluster fell to a few
hundred transactions a second, with bursts. Six machines had held that rate, because five peers batch well and
few payments are in flight. There were four causes.

1. **Each claim walked all the pending ones.** That was harmless with a hundred. After a hiccup there were
   thousands, each made the next slower, and the lock table took over 40% of the thread. Now holders are found by
   a map, and a counter keeps an envelope around its claims that only widens, and is drawn afresh only when it
   refuses one ([`escrow.rs`](../crates/transaction/src/locks/escrow.rs)). Exact running bounds would have needed
   two sorted sets on every row with a claim.
2. **Asking after late answers made them later.** The row's node was taken for dead, one detour made every
   partition seem shaky, and 400,000 messages a second were relayed. Polls, pings and detours now back off.
   A silent machine among ten cost 146,000 relayed messages before that; one among seven, 200 afterwards.
3. **The read stopped the row** until the cluster's slowest pending payment had ended: 83 ms, ten times a second,
   even at Kestrel's own rate. A lone read now takes no lock ([`glimpse.rs`](../crates/transaction/src/glimpse.rs)).
4. **Packets.** With 199 peers the row's node handles 4.1 a fare, which no machine here could at that rate.
   They now come through hubs ([funnels.md](funnels.md)).

After those, the load that had failed held on 50 machines, with the books right and a p99 of 95 ms. The row's node
took 18,200 claims a second with 24,700 packets and 41% of a core, and 2% of glimpses were spoilt.

## What we still doubt at 200

- **The read.** With 63 peers 1% of glimpses were spoilt. With 199, nearly all were, and the read fell back to
  the lock. A glimpse relies on having heard lately from each partition, and in that imitation two nodes spoke a
  tenth as often as they would on 200 machines. It also had few riders, who met more often. We do not know which
  it was, or whether real machines would escape.
- **Riders who meet.** Kestrel's 50 busy households do not grow with the cluster. Aborts by conflict were under one a
  second on 12 machines and 300 on 50, and at 200 each household gets four times the transfers again. The grace
  before giving way also changed between those two runs.
- **A jam still feeds itself.** When 18 nodes shared a saturated machine, the cluster committed 800 a second where
  it had just done 12,400, and took over from nodes that were alive. It recovered when the load stopped.
- **Loading.** Every batch of a `COPY` prepares in all 3,200 partitions. That jammed the shared machines in half
  of our tries. A loader that sorted its rows by partition would avoid it.
- **The slowest machine sets the tail**, and among 200 one is always being robbed by its host. With half of one
  machine's time stolen, the p99 of all 12 was two to four times that of the quietest run.
