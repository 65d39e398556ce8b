# What swamps a node in a large cluster

**The problem.** In the scale simulator `production` did not hold 220,000 a second on 200 nodes, plain Kestrel collapsed on 1,000 when its load began at once, and a wide `COPY` got its coordinator failed over.
A simulated machine takes 45,000 packets a second, and ordinary work uses half. [A throwaway patch](patches/packets-by-kind.patch) printed the busiest machines' packets by kind, every 0.2 s.

Unless it says otherwise, each run is one seed, with the books unchecked. The host was crowded, so **most changes were run only together**. Their own effect is known only from the kind of packet that each removes.

**The changes to shares, and probes only to known waiters, are not in the product.** They add two messages, and their checks were not done before the release's protocol was closed.
They are [a patch](patches/shares-at-scale.patch) against `75e561ac`. Its unit tests passed on a slightly earlier base; its three mutants and the simulator's share seeds have not been run on that.
The runs of the next section had it, as did those in the table for 1,000 nodes and that of the `COPY`.

## `production` on 200 nodes

`run --nodes 200 --variant production --seed 1 --warmup 3 --ramp 2 --seconds 6 --riders 400000 --no-drain`

Shares cannot help here: each fare also sends the hot row's partition an index entry and a foreign key's check. So all goes through aggregators, and those filled first.

1. After 3.6 s the balancer swapped 235 primaries within 0.2 s. Each was too little loaded to be paced.
2. Aggregators went over 100%. Two of them were the ticket oracle and one of its relays, so every commit slowed.
3. A second later callers sent to the hot node directly. It went from 83% to 216%, and failovers began.

| | Of 220,000 | Cross-shard p99, ms | Busiest tunnel |
|---|--:|--:|--:|
| Before | 203,400, falling | 744 | 111% |
| 20 aggregators, none at the oracle; cuts led from partition 100; the changes for 1,000 nodes | Collapsed as before; stopped | | 119% in a slice |
| **Paced swaps; 16 aggregators with equal parts, no relay among them; cuts led as before; no shares for refunds alone** | **219,500** | **101** | 82% |

The slot kept up in the bold row. At 12 swaps a second the balancer had not finished when the run ended.

- The reports were blamed at first, but both collapses began with the swaps. A run of the bold row with unpaced swaps was stopped before it reached them.
- **Moving the cuts' leader off the oracle was undone.** Up to 16 cuts began in 0.2 s, for 2 before, probably because readers disagreed on the leader amid the swaps.
- **A hash of the caller** gave some aggregators twice their part.
- **Shares for refunds alone** took up to 900 renewals a second for 2,200 jobs.

## The loss of a zone

With `--archive --zones 3` and no client in the lost zone, the next two seconds had 95,000 and 120,000 commits, though all 2,143 failovers took 0.3 s.
[Each node found each new primary by itself](bugs/a-lost-zones-primaries-were-found-one-by-one.md). Telling it at once only uncovered the next trouble.
Both rows here are seed 1, with 200,000 riders, a ramp of 1 s, and the hot row's zone lost at 1.6 s. Only the first has the patch above.

| About 0.8 s after the loss | Hot node's queue, ms | Most cuts begun in 0.2 s | Then |
|---|--:|--:|---|
| New primaries tell their callers; aggregators get equal parts of the live callers; silent ticket relays are passed over | 206, rising | 16 | Under 40% of the load, and falling; stopped |
| **Also the five changes below** | Under 20 | 1 | 175,400 in the second of the loss, then 260,800, 222,000 and 219,000; none failed |

- A node that is still heard from is not asked after for 0.35 s. Polls, `Locate`s, their answers and their ReadIndexes had been about a third of the hot node's packets.
- Readers keep the cuts' leader until it is unreachable. Each had left it at the first late pong, and every leader paused the whole cluster. A leader now also pauses for a quarter of the time at most.
- Aggregators batch for a third of the hot node's queueing delay, up to 8 ms.
- A waiter repeats its deadlock probe after 20, 40 and then every 80 ms. So a cycle that closes when a lock changes hands is found later; that cost was not measured.
- A commit that waited for a cut left another timer and waker at each stray wake-up. That made 3.8 million waits in 0.2 s, and now under 26,000. This one applies at every size; the rest but the batching only beyond 32 nodes.

### Eight seeds: the target is missed

[The collapse has since been traced](metastable-overload.md). The target was ten seeds with no payment failed. Each took 16 to 25 minutes on a crowded host, so eight were run. The load starts at once, and the zone loses power after 1 s, before the start's backlog has gone.
With `Z` the seed modulo 3 (seeds 4 to 8 have `--seconds 4` and `@1-2.5`):

    run --nodes 200 --zones 3 --variant production --archive --riders 200000 --seconds 5 --seed $SEED \
        --fault power-loss@1-3:zone-$Z --avoid $(seq -s, $Z 3 199)

| Seed | Commits a second from the loss on | Failed | Cross-shard p99, ms | Longest wait, s | Books |
|--:|--:|--:|--:|--:|---|
| 1 | 222,100 | 0 | 782 | 2.9 | Right |
| 2 | 220,500 | 0 | 690 | 2.1 | Right |
| 3 | 220,100 | 0 | 1,134 | 4.8 | Right |
| 4 | 220,100 | 0 | 1,185 | 3.5 | Right |
| 5 | **Collapsed; stopped** | Thousands refused | | | Unchecked |
| 6 | **210,100** | 675, never sent | 4,115 | 8.9 | Right |
| 7 | 221,700 | 0 | 1,030 | 2.9 | Right |
| 8 | **Collapsed; stopped** | Thousands refused | | | Unchecked |

- In seeds 6 and 8 one node's queue reached 0.3 s. That is about when its callers begin to ask, and their questions kept it there, in seed 6 for over 3 s after the load had ended. The next thing to try is patience that grows with the queue.
- In seed 5 no tunnel had a queue, but the aggregators carried up to four times their usual messages, and attempts kept timing out. The guess is that the hot row's thread was full.
- Two zones have no headroom: the busiest tunnels are at 85% to 98%. So few riders also make far more lock waits than Kestrel's 38 million would.
- The slot's reader is in zone 1, so seeds 1, 4 and 7 lost it too. No run kept a zone away under load until the rebuild, which begins after 10 s.

On 48 nodes at 3,000 a second, one seed each, the books held and nothing failed. The longest wait of a payment was 619 ms for a lost zone, 889 for a cut between zones, 305 for an isolated machine, 260 for a power loss and 145 for a kill.

The `power-loss` scenario missed its limit on this code: one read of the hot row waited 302 ms, of 300. It passes at `10f13156`, whose draws differ. The cause was not found.

## A sudden load on 1,000 nodes

Kestrel with 250 households. **It still does not hold.** Both runs were stopped early. A cheaper reproduction was not made.

| At the hot row's node | Tunnel, in each 0.2 s | Its queue, ms | Most packets, a second |
|---|---|---|---|
| Offers announced; declined only after eight failures; refunds in shares; callers ask a late node less often | 308%, 464% | 441, 1,170 | 155,000 probes; 36,000 new work; 13,000 `LatestAge` |
| Also: probes only to known waiters; first windows of 2; `LatestAge` limited; 32 aggregators; cuts spaced | 140%, 131%, 119% | 85, 148, 187 | Under 1,300 probes or `LatestAge`; 13,000 new work; 15,000 `IsWorking` |

So the flood was mostly deadlock probes, from all who waited behind a payment that was itself only queued.
Left: the queue delays renewals, so only a quarter of the jobs sent to shares run. Failed renewals then count as mispredictions (15,700 in the third slice), and 32 failovers came within 0.6 s.
Three of four cuts were spoilt even on the idle cluster, so their longer limit has shown no gain. They probably need a tree.

Without the patch, plain Kestrel at 1.1 million (`--nodes 1000 --riders 500000 --seed 1`) had the hot node's tunnel at 278% after 0.4 s, with a queue of 566 ms, and was stopped. Nearly half of its packets were probes. `production` was not run at this size.

## A wide `COPY`

10,001 rows into 7,000 of 16,000 partitions took 8.6 s, with 145 failovers. With 256 calls in flight and the callers' pause it took 0.8 s and none, in two runs. Its prepares are still not paced: the coordinator reached 116%, with a queue of 37 ms.
