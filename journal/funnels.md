# Getting one row's packets into one node

**The problem.** On 200 machines the settlement row takes about 19,800 payments a second, from 199 nodes. Each sends
it only 100 a second, so hardly any two messages share a packet.

**How we knew.** We ran 200 nodes on 12 machines, with the row's node alone on one. At 4,400 fares a second it
received 10,400 packets and sent 7,500: 4.1 a fare. A machine there tops out near 40,000 each way. So the limit was
about 10,000 fares a second, or 100 machines, while the work on the row itself took a fraction of a core.

| Option | Packets at the hot node | Cost to a fare | |
|---|---|---|---|
| Send outcomes only with the next prepare | 2 a fare: 40,000 a second | Claims pend 10 ms longer | Not enough, and still grows with the rate |
| Shares of the row on several nodes | Divided by the shares | None; but every read gathers them, and stops them | Touches scans, constraints, schema changes and backups |
| **Hubs that gather messages** | Set by the hubs' timer, not by the rate | Two hops, and up to 0.7 ms | Changes no protocol |

We had expected to build the shares. What decided against them was the read, ten times a second: recalling the shares
and granting them again would have left the row unsplit for a fifth of the time. They were not built.

**What we do** ([`funnel.rs`](../crates/replication/src/net/aggregation.rs)). A node that gets more than 14,000 packets a second
from two dozen others invites them to come through eight hubs. A caller accepts only if it is less than half as busy,
so a cluster that is evenly loaded never funnels. Messages may be lost or overtaken on any path, so none of this can
affect an answer.

With 64 nodes on 12 machines, the row's node alone on one, and no reads:

| Fares a second, all held | 4,400 | 8,800 | 13,200 | 17,600 |
|---|---|---|---|---|
| Its packets a second, in and out | 17,000 | 15,300 | 18,300 | 19,600 |
| Its thread | 31% | 37% | 44% | 50% |

**Wrong guesses.** We first meant hubs to pass messages on at once, and count on their turns to batch. But a hub turns
every 100 µs, so nothing would have been merged; it has to wait. And the first version trusted a hub for as long as it
answered pings. In the simulator, a hub that was cut off only from the hot node made a payment wait 1.25 s. Much later,
one seed in 160,000 found two more such holes: callers did not watch their hub unless they were themselves waiting, and a hub
that came back with an empty disk answered pings before it would pass anything on.

**On 200 machines** the funnel fell apart just when it was needed. Its state had been the swamped node's, and lapsed in 0.75 s. It is now
[the callers'](storms.md), and follows the partition to its next primary.

**The next limit** is that one thread, at perhaps 35,000 fares a second. Beyond that the row must be split after all.
