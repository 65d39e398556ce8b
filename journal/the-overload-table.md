# The overload targets in the simulator

[The first trials](overload-trials.md#the-rules-that-held) set targets for five seeds each, with the books checked. These are the product's runs. **Only one row has its five seeds.**
The host had up to nine times as many runnable threads as cores, and the other rows' second seeds were stopped after 25 minutes without a result. The build had [the new merge](the-feeds-rate.md), without asking ahead.

All are of `production` with `--zones 3 --median-steal 15 --max-steal 40 --riders 200000`. *Small* is `-w kestrel-households -D households=14 --nodes 36 --clients 412 --tunnel-us 44`, with zone 2 killed at 0.5 s.
*Large* is `--nodes 200 --archive --clients 200 --timeout-ms 1500`. The books were right after every run in the table.

| Run | Target, thousands | Seed | Thousands in each second | Met | CPU, min |
|---|---|--:|---|---|--:|
| *Small*, `--timeout-ms 1500 --rate 150000 --no-backlog` for 21 s | 85, flat | 1 | 54, and then 81 to 85 | **No,** by 2% | 5.5 |
| *Small*, `--timeout-ms 400 --max-queue-wait-ms 200 --rate 60000` | 55 | 1 | 39, 62, 68, 62, 61, 61 | Yes | 1.3 |
| | | 2 | 36, 35, 37, 35, 29, 29 | **No** | 1.9 |
| | | 3 | 42, 28, 33, 36, 31, 31 | **No** | 1.9 |
| | | 4 | 41, 60, 71, 60, 60, 60 | Yes | 1.4 |
| | | 5 | 40, 56, 62, 58, 59, 55 | Just | 1.7 |
| *Large*, `--tunnel-us 33 --fault power-loss@1.5-5:zone-2` | All from the second after the loss; a p99 under 250 ms from the third | 1 | 208, 185, 236, 231, 223; the p99 of the last three is 247, 160 and 132 ms | Yes | 7 |
| *Large*, `--tunnel-us 44 --fault kill@0.7-4:zone-0` | 160 | 2 in the trials; 1 here | 138, 145, 190, 133 | **No:** 156 after the first | 8 |

## Impatient clients: refusals fill the tunnels

In seeds 2 and 3 gateways refuse 62,000 and 72,000 tries a second, against 800 to 9,000 in the others. A refusal is a request and an answer, and each passes two tunnels, since the clients share the nodes' machines.
At 44 µs a packet, 62,000 of those take 11 of the 36 tunnels. The tunnels are over 90% busy even in the good seeds. So the cluster serves half, every client has a backlog, and each is refused again within about 0.15 s.

It lasts as long as the load does. Gaps do not apply to clients' packets. Holding every refusal for the whole 0.2 s would still leave about 45,000 a second, and a longer wait would outlast the clients.
The cure is the client's: to back off further after each refusal. **That was not tried,** nor was the default wait of 1 s.

## Busy rows

200 nodes at 44 µs refused 8,000 requests a second at rows after the zone's loss. In that run cuts paused 41,000 commits a second, and only 2,100 payments a second ran in shares. Why was not traced. That zone has the oracle.

With no fault we could not bring the machines' refusals on. 24 nodes at Kestrel's rate for each node and household served everything and refused nothing, on one seed each:

| Steal on the median machine, and the worst | Bare round trip, p50 / p99, ms | Each second's p99, ms |
|---|---|---|
| 25%, 62% | 10 / 39 | 124 to 156 |
| 30%, 65% | 18 / 49 | 182 to 325 |

So slow round trips alone are not the cause. The machines also began 75 epochs a second, and a row's last agent is learned again after each. No cure was tried, for lack of a case to try it on.
The log [now names the table](../docs/using/overload.md#which-rows-refuse-work) whose rows refuse.

## 1,000 nodes

    run -w kestrel-households -D households=250 --zones 3 --variant production --nodes 1000 --riders 1000000 --clients 100 \
        --timeout-ms 1500 --seconds 6 --ramp 1 --warmup 2 --fault kill@3-6:zone-2 --seed 1 --progress

The goal was 10 s before the loss. A simulated second takes about 6 CPU-minutes and 3 GB, so this run has 3. It was stopped after 55 minutes and 28 GB, while it drained.
So **its books are unchecked, and it has no latencies.** The figures are from its progress lines. The build had stacks of 4 MiB, or it would not have fitted under `ulimit -v`.

The commits are those with events, which are 95% of the load, or 1,045 thousand a second.

| Seconds | Thousands of commits a second | Run in shares | Deadlock probes | Clocks that passed their tickets |
|---|--:|--:|--:|--:|
| 2.0 to 2.6, catching up | 1,119 | 118 | 276 | Under 77 |
| 2.6 to 3.6; the zone is lost at 3.0 | 748 | 66 | 415 | At most 110 |
| 3.6 to 4.6 | 737 | 64 | 661 | 557 |
| 4.6 to 5.6 | 750 | Under 66 | 543 | 98 |

**It held the load until the loss, and then served 71% of it.** [The last run](noisy-hosts.md#what-is-missed) served 434,000 there. The hot account is now in shares, so it no longer gives way first.
**What does was not traced.** Tickets were late for one second, but the rate stayed the same when they recovered. The 100,000 connections allow only 750,000 a second at a mean of 133 ms, so the run may have had too few.
