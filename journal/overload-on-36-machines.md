# Overload on 36 machines

## The questions

They were written down before any machine was borrowed. One machine cannot answer them, since its loopback has no queue for each node.

1. Does the convoy on busy wallets, which made [48 machines fall to 40% of their load](metastable-overload.md#on-48-machines), show with 0.5 on 36? Is it gone with link gaps, turns and the new admission?
2. Does the one-way delay show a real network's queue? Or does the hosts' CPU steal open gaps that only add latency?
3. What do the new rules cost at Kestrel's rate for each node, with no fault?

36 is the smallest cluster that has the old rules' thresholds of 32 nodes behind it, and it is the size of the simulated trials. 200 machines are worth borrowing only if these hold.

## The method

Release 0.5 and `c32d9411` took turns on the same 36 machines of four cores, in three zones. `c32d9411` has the gaps, the turns and the new admission, and still has the aggregators. Neither build was guided by a profile.
The load was `production` with its slot read, no archive and a million riders. It came from 14,400 clients on the machines of two zones, with timeouts of 1.5 s.
Its transfers had 14 households in place of 50, so that at 60,000 a second each is as busy as at Kestrel's peak. After 15 s the 12 nodes of the third zone were killed.

Each row is **one run**. The machines' traffic goes through tunnels that use their own cores, and their processors differ by up to a factor of two.

| Build | Offered | Served after the loss, thousands a second | Failed | Cross-shard p50 / p99, ms | Books |
|---|--:|---|--:|---|---|
| 0.5 | 60,000 | 14 to 42, and no better once the zone was started again at 50 s | 12,788, and 2.0 million never sent | 6,488 / 36,962 | Not checked |
| `c32d9411` | 60,000 | **56 to 64,** through the loss, the rebuild and the zone's return | **None** | 80 / 442; the worst second's p99 was 1,139 | Right |
| `c32d9411` | 90,000 | 90 and 94, and then down to 32 to 53 within 20 s | 5,297, and 1.6 million never sent | 1,655 / 21,234 | Not checked |

## The answers

1. **The convoy shows with 0.5, and is gone at the same load.** In the ten seconds from 5 s after the loss, 0.5 sent 1.6 million deadlock probes, and the new build 30,000.
   **It comes back at one and a half times that load,** which all 36 nodes had served. Probes rose to 50,000 a second, and turns refused 2,000 a second. It is not traced.
   One guess is that a household then gets 128 transfers a second, which its locks cannot serve. Its clients retry for 30 s, and so take more and more of the fixed pool of connections.
   A run with 50 households would tell that from a collapse of the cluster itself.
2. **The delay shows a queue where there is load.** The median node's gap was 1.2 ms at 60,000 and 3.9 ms at 90,000, and the largest were 8.8 and 18 ms. The median standing queue was zero at each reading.
   Both builds failed healthy nodes over as slow, with no fault: 454 partitions with the new one and 290 with 0.5, between the cluster's start and the loss. Each had run under load before.
3. **The cost with no fault is not measured well.** In the 15 s before the loss the new build's median was 97 to 157 ms, and 0.5's was 60 to 134.
   Three runs at 39,600 are void, since a quarter of their parts had not connected in time. At the 28,000 to 30,000 that they did offer, the median part's p50 / p99 was 37 / 147 and 51 / 203 with the new build, and 43 / 174 with 0.5.

**What we got wrong.** 14,400 clients need more than 15 s to connect, with either build. The rehearsal had 80.
