# What swamps a node in a large cluster

**The problem.** In the scale simulator `production` did not hold 220,000 a second on 200 nodes, plain Kestrel collapsed on 1,000 when its load began at once, and a wide `COPY` got its coordinator failed over.
A simulated machine takes 45,000 packets a second, and ordinary work uses half. [A throwaway patch](patches/packets-by-kind.patch) printed the busiest machines' packets by kind, every 0.2 s.

Each run is one seed, with the books unchecked. The host was crowded, so **most changes were run only together**. Their own effect is known only from the kind of packet that each removes.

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

**With `--archive --zones 3`** it held 220,000 for two seconds. **It does not hold through a zone's loss** (`--fault power-loss@4-6:zone-1`, no client there): 95,000 and 120,000 in the next two seconds, with waits of 2 s or more.
All 2,143 failovers were done within 0.3 s, and no tunnel had a long queue. The suspect is that each node finds each of a thousand new primaries by itself, which the callers' pause below can only slow. It was not run without that.
For one power loss among 48 nodes at 5,000 a second, the longest wait was 335 ms with these changes and 352 without, and the books held.

## A sudden load on 1,000 nodes

Kestrel with 250 households. **It still does not hold.** Both runs were stopped early. A cheaper reproduction was not made.

| At the hot row's node | Tunnel, in each 0.2 s | Its queue, ms | Most packets, a second |
|---|---|---|---|
| Offers announced; declined only after eight failures; refunds in shares; callers ask a late node less often | 308%, 464% | 441, 1,170 | 155,000 probes; 36,000 new work; 13,000 `LatestAge` |
| Also: probes only to known waiters; first windows of 2; `LatestAge` limited; 32 aggregators; cuts spaced | 140%, 131%, 119% | 85, 148, 187 | Under 1,300 probes or `LatestAge`; 13,000 new work; 15,000 `IsWorking` |

So the flood was mostly deadlock probes, from all who waited behind a payment that was itself only queued.
Left: the queue delays renewals, so only a quarter of the jobs sent to shares run. Failed renewals then count as mispredictions (15,700 in the third slice), and 32 failovers came within 0.6 s.
Three of four cuts were spoilt even on the idle cluster, so their longer limit has shown no gain. They probably need a tree.

## A wide `COPY`

10,001 rows into 7,000 of 16,000 partitions took 8.6 s, with 145 failovers. With 256 calls in flight and the callers' pause it took 0.8 s and none, in two runs. Its prepares are still not paced: the coordinator reached 116%, with a queue of 37 ms.
