# From 12 machines to 200

**The plan** was Kestrel on 12, 50 and 200 machines. For hours we had only 12, and at times 38 to 80, so we asked those the
questions that 200 would answer, sometimes with many nodes on each. The 200 came twice, for minutes.
The runs are in [another entry](earlier-machines.md).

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
| **A client that goes straight to the home** | p50 a quarter lower, and a quarter fewer packets | [Kept](../docs/using/clients.md#going-straight-to-the-coordinator) |
| The node spins for 1 ms before it sleeps | 9.6 ms against 11.1 once. Then, in turn: 18.9, 17.5, 23.8 against 17.4, 16.5, 22.0 | Dropped |
| The same for 0.15 ms | 17.8, 26.9, 24.8 in those turns | Dropped |
| No core ever idles, to spare all wake-ups | 49 ms, and the bare trip 3.0 ms | Dropped |
| Holding back TCP's acknowledgements between nodes | About a tenth fewer packets with 48 nodes; no shorter waits | Dropped |
| The node at real-time priority | 22.8, 17.4, 20.4, 34.6 ms against 17.3, 19.2, 26.5, 23.6 in turn | Dropped |
| The node and the load pinned to one core, or two | 20.6, 23.9 and 25.2, 32.3 against 28.8, 20.0 | Dropped |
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
   refuses one ([`escrow.rs`](../crates/locks/src/escrow.rs)). Exact running bounds would have needed
   two sorted sets on every row with a claim.
2. **Asking after late answers made them later.** The row's node was taken for dead, one detour made every
   partition seem shaky, and 400,000 messages a second were relayed. Polls, pings and detours now back off.
   A silent machine among ten cost 146,000 relayed messages before that; one among seven, 200 afterwards.
3. **The read stopped the row** until the cluster's slowest pending payment had ended: 83 ms, ten times a second,
   even at Kestrel's own rate. A lone read now takes no lock (`glimpse.rs`).
4. **Packets.** With 199 peers the row's node handles 4.1 a fare, which no machine here could at that rate.
   They now come through hubs ([funnels.md](funnels.md)).

After those, the load that had failed held on 50 machines, with the books right and a p99 of 95 ms. The row's node
took 18,200 claims a second with 24,700 packets and 41% of a core, and 2% of glimpses were spoilt.

## Four doubts about 200, and what came of them

**Riders who meet were the real one.** Kestrel's 50 busy households do not grow with the cluster. Given their
200-machine rate on 12 machines, they took every client's connection within seconds, and the cluster served a third of its load.
A waiter that holds nothing now [stands back](deadlocks.md#standing-back), which ends the collapse, but not the limit below.

**Loading.** Every batch of a `COPY` prepared in all 3,264 partitions, for six rows in each. The loader now sorts its rows
by partition, and 204 nodes on 12 machines load in 1 s instead of 20. The server cannot do that for a client, since a `COPY`
is one transaction; [the clients' guide](../docs/using/clients.md#going-straight-to-the-coordinator) says what to do.

**The read.** With 199 peers nearly all glimpses had been spoilt. We suspected that homes hear too seldom from each node. That
was half right: what matters is having heard *since the last report*, which frees every key at once, and each run begins with one.
With 204 nodes and only fares, 9 tries of 12 were spoilt from the 4th second on, and 1 of 12 from the 20th. On 200 machines two nodes speak about 20
times a second, so such a spell should last a few tenths of a second. Eight tries in a row fitted inside it and ended in the lock, so a
reader now pauses between tries, for longer the more payments it would hold up. The argument for glimpses did not change.

**A jam fed itself, through pings.** An answer that is 40 ms late starts a watch on its node. With 11 peers that is nothing, but with
203 a slow spell had every node ping dozens, and ask three more where each partition was. A node that is already
waiting for many let a few chases pass, unless that partition showed signs of failing. ([A ration](storms.md) has since replaced that.) In turn, 204 nodes
sent 202,000 and 194,000 packets a second against 323,000 and 263,000, and their p99 halved. Offered more than they could do, they served
25,000 a second with no failure and no takeover.

## One robbed machine

On 38 machines the p99 was 135 to 161 ms. One had 55% of its time stolen and a bare round trip of 10 to 22 ms, and it was the
settlement row's backup. It was [slow](slow-machines.md) by none of our measures, since no one turn or echo was late enough. Drained by hand, it left a p99 of 51 and 76.
So a node now reads the stolen time itself, and above 45% calls itself slow ([`theft.rs`](../crates/server/src/node/shard/cpu_steal.rs)). In turn, that gave 72 against 153.
On 80 machines it gave 105 against 360, but 141 against 105 with the direct client. A machine at 36% can be nearly as bad, and is kept. Clusters of
under 20 machines do not do this: there one or two were above 45% for most of the time, and each is missed more.

## What broke on 200 machines

Founding, loading, the packets a transaction, the glimpses and the books were all as on 80. Two things were not. This is what we made of them then; [the next run](#200-machines-again) follows.

**The households have too little room.** A transfer holds one wallet for two hops and a save, and the other for two hops and two saves.
In a model with 2 ms a hop, four wallets then take 92 to 107 transfers a second under any rule for waiting that we tried, even with locks taken
in order. They are offered 88, and among 200 machines some households always have a slower one. Those fall behind even at 53. Each late
transfer keeps a client's connection, and after 8 s there were too few left for anybody else. Three things could help, and none was built:

- Shorter holds: votes straight from the backups, or letting the next transfer start from a wallet's undecided balance.
- Putting partitions that are locked together on one quick node.
- Refusing a transaction at once when its row's queue is already seconds long, so that only those households suffer.

**The settlement row's node was taken for dead**, within 8 s of the load's start, in three of the four runs at 220,000. We had done nothing to it. In
steady service, behind its [hubs](funnels.md), its thread used 47% of a core. Once the cluster was well again after 5 s. Twice the successor was
taken over from too, and in the one of those runs that we have figures for, 95,000 messages a second were relayed and the load never recovered. We think that
this machine cannot take 199 peers' packets for even the moment that a funnel needs to form; that a jammed node then drops its hubs, because their echoes seem
late; and that detours go round the hubs as well. A successor starts with no hubs at all. These are guesses from the logs and the code. With 79 peers and the same
rate of fares it did not happen. A real failure of that node at this size has not been tried, and we expect the same of it.

## 200 machines again

Those guesses were mostly wrong: the node's thread was stuck in a lock queue, and the rest only fed the [storm](storms.md). The households got
[shared commits](shared-commits.md). We had planned four runs, but the machines took seven minutes to start, and there was time for one.

**What held.** The load began at its full rate, and 219,100 a second were served for as long as it lasted. The settlement row's node took 20,300 claims a second with 55% of a core, and
nobody doubted it. Six other nodes were taken over from, and no second's rate shows it. Relayed messages were 2,000 a second, where the storm had 95,000.

**Some households still fell behind**, by about 900 transactions a second in all, and 462 were given up after 30 s. Each second 2,800 passengers were carried, 3,600
were put down, and 7,100 attempts were aborted to regroup. Twenty-five nodes had more than ten requests a second canceled by clients who had waited 5 s.
On the worst, 15 were carried for 246 put down. So where a household is slow, its parties seem to break up just when they are needed. We saw the same on one
machine whose host was stealing much of its time. Two of our rules did break up a party merely for being slow, and `00b2b26` mends them
([the figures](shared-commits.md)). That has not been tried on 200.

**No glimpse succeeded**: 85 a second were spoilt, where nine or ten a second had succeeded at this size before. We suspect the parties, since one that prepares twice or holds many
locks does not count as punctual. That is not confirmed.

**So the reads starved, through a mistake of ours.** A reader went on glimpsing for 8 s before it would lock. Its client gave up after 5 s and sent it again, from the
start. Now it is 2 s, and the one that locks shows the row to all who were waiting, so the row stops once for them all. On eight local nodes with 6,000 clients, the reads' p50
went from 2.5 and 2.6 s to 0.5; two more runs of the new code, at a third of the rate or less on a noisy host, had 4.6 and 4.8. It has not been tried on 200.

Still untried at this size: a power cut, added machines, and the death of the row's node.
