# A machine that is slow but still answers

**The problem.** On separate machines, 10% packet loss or a disk held to 10 operations a second made
payments wait 5 to 6 s for as long as it lasted. Only silence, or one sync of over 0.65 s, led to a
takeover, and the balancer then gave the roles straight back.

Replacing a node is always safe. The danger is in doing it too readily: each takeover costs a copy of the
rows, and a cluster that is slow all over would only bury itself.

## Choices

**Each node judges itself** ([`pace.rs`](../crates/replication/src/net/health.rs)), and says *quick*, *middling*
or *slow* in every echo and report. If peers judged, each would need a history of its own, and the lossy
node would find all of *them* slow. Its disk is slow when syncs average over 100 ms. Its network is slow when
echoes average 40 ms more than their best on *every* way to another machine, so distance and one bad peer
do not count. One stall, however long, is not enough; it takes three.

**Only a quick node acts, and only beside a quick arbiter.** Quick is a third of those limits, and must be
proved by a recent sync, because an idle node may share the slow disk without knowing. A node whose own
timers run late puts its delays down to being busy: moving a hot row would only make the next node as busy.

**By takeover, not by planned moves.** Moves go four at a time and each step waits for the slow node.

**Probation** ([`probation.rs`](../crates/replication/src/cluster/hold_down.rs)). A node without roles looks well.
So it keeps trying its disk and pinging, and the balancer plans as if it were down until it has been quick
for 4 s. That doubles with each relapse, up to 32 s. Nobody is put on probation unless most machines are quick.

**A jam is not made worse.** Polls, detours and suspicion all wait longer on a way whose echoes lag.

**Short of processor time** ([`starvation.rs`](../crates/server/src/node/shard/starvation.rs)). Late timers alone cannot tell a
starved node from a busy one. So the time that its thread has run is taken off its lateness, and it is slow if over a
fifth of each second is left.

**Its clients stay with it**, and their blocks hold locks across its network. So its work says that it is *tardy*, and a
waiter on a quick node ends such a branch unless it has prepared. Refusing its blocks outright would fail those that
are in nobody's way too.

**One slow link gets a detour** ([`detour.rs`](../crates/replication/src/net/relay.rs)), since neither end deserves a takeover.
After a late echo, pings are raced by scouts through a third node. After three wins, records and transactions go that way.

## Measured

Four processes on one busy machine, Kestrel at 3,000 a second through the three healthy nodes, and the fault
for 25 s. Syncs were delayed by a preloaded `fdatasync`, and packets dropped by nftables. One run each, at
7a759a9. In all, nothing failed, the books were right, and the cluster became whole again by itself.

| Fault | Taken over after | Worst second's p99.9 | Takeovers |
|---|---|---|---|
| One disk, 250 ms a sync | about 1.5 s | 1.4 s | each of its 128 copies, once |
| One node loses 10% of its packets | about 2.4 s | 1.8 s | the same |
| One node loses 30% | under 1 s | 0.6 s | the same |
| All four disks, 500 ms a sync | never | 24 s, as the load queued | none |

[long-waits.md](long-waits.md#slow-machines-and-links) has later runs. The simulator's figures are in [docs/internals/testing.md](a-million-seeds.md#the-long-run). Its network is harsher
than loopback: each loss costs a whole time-out of 200 ms.

## What went wrong on the way

- **The old rule for stalls made storms.** With every disk equally slow, 127 of 737 simulated cases had
  takeovers. It compared two stalls at one instant, and those swing between one sync and two. It now goes by
  this node's slowest recent sync, and an idle node tries its disk before it judges another's.
- **The lossy node won the takeover**, since to it the partner was silent. Its new backup then had to be
  filled over the bad network before anything could move. Now a node whose arbiter also answers late waits.
- **A hub** of a [funnel](funnels.md) stayed a hub while lossy, and slowed nodes that had no other need of it.
- **The least of several averages is easily held down**: by a way that was only just opened, and by one that
  lagged a little and then fell silent. Each delayed the verdict by seconds in about 1 case in 200.
- A disk that became slow while its node only read was found by the first client to write. I first had the
  test write at once, which a review refused. Such a node now syncs once a second.
- **Detours first went by an echo's excess over its best.** A way that was first used while it was slow then passed for a
  long one, in 6 of 840 simulated cases. A race needs no history. But one win was too few: 204 nodes on noisy machines
  won 34 races a second by chance.
- Records were at first relayed round cuts too, and 3 partial cuts in about 2,000 then cost 1.0 to 2.2 s.
- **A lossy node with one way silent and one slow does not know whom to blame.** Counting silent ways against it made well
  nodes slow whenever they stopped watching others. So work is also tardy if just its own way lags.

## Limits

- It takes three machines, of which two are quick.
- Nodes that share a machine do not count the time that they queue for its processors. A node held to a quota is
  starved only if it waits for longer than it runs.
- A `BEGIN … COMMIT` sent to a slow node loses its conflicts, and may do so for as long as the node is slow.
- A lossy machine costs the others about 2 s before it is found out.
- A disk that is slow only under load gets its roles back after each term, and loses them again.
