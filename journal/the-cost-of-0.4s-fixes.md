# The cost of 0.4's fixes

**The question.** 0.4 [orders sequences](ordered-sequences.md), changes [what `SKIP LOCKED` skips](bugs/sql-a-reader-hides-every-job.md), and moves much of the state on a payment's path.
[The first timings](bugs/serial-ids-go-backwards.md#cost) were of dev builds on a crowded host. What does it all cost a release's build?

**The answer.** Kestrel's throughput and CPU time did not change measurably, and its p99 may be a little worse. An insert with a serial id is a fifth slower.
A payment that reads a hot row and then draws an id is **14 times slower**.

## Method

0.3 (`bcdd59e6`) and 0.4 at `1c4c5c5a` ran in turn, three times, with no warm-up, on a VM with 32 cores (AMD EPYC) that ran nothing else. Each was built by its own `make build`.
[The benchmarks](../docs/reference/benchmarks.md#one-machine) have the commands. No transaction failed, every check of the results passed, and no run is left out.
[Kestrel was run again](#kestrel-again-at-495e80b2) on a later commit. No fix is measured by itself, except that `CACHE 1000` turns the ordering off.

The host had other tenants. These are the seconds that the VM's CPUs together waited for it in each round. 0.4's rounds include PostgreSQL's trials.

| | Wait for the host | Length of the round |
|---|---|---|
| 0.3 | 9.9; 6.3; **50.0** | 91; 90; 93 |
| 0.4 | **27.8**; 2.1; 10.3 | 119; 116; 118 |

## Kestrel

16 nodes, 1,024 clients, 500,000 riders and 8 s. Latencies are those of cross-shard payments, in ms. CPU time is the nodes', for one transaction.

| | | tx/s | p50 | p99 | User + system µs |
|---|---|---|---|---|---|
| Flat out | 0.3 | 129,650; 131,917; 137,706 | 11.0; 10.8; 10.4 | 19.5; 20.1; 19.3 | 77+54; 75+53; 72+52 |
| | 0.4 | 108,783; 141,591; 130,504 | 13.0; 10.1; 10.9 | 25.2; 18.2; 21.9 | 87+62; 71+50; 77+54 |
| `production` | 0.3 | 63,190; 63,673; 60,759 | 16.7; 16.3; 17.1 | 43.4; 44.2; 45.6 | 163+100; 162+99; 166+107 |
| | 0.4 | 61,282; 64,143; 65,724 | 16.9; 16.2; 16.1 | 46.6; 47.6; 41.8 | 166+105; 161+100; 159+96 |
| 4 nodes | 0.3 | 56,074; 64,061; 46,248 | 24.4; 21.1; 30.0 | 51.8; 45.4; 56.1 | 55+22; 48+21; 67+26 |
| | 0.4 | 56,314; 68,067; 57,619 | 24.6; 20.2; 24.0 | 45.9; 40.5; 46.0 | 54+23; 45+19; 53+22 |
| 20,000 offered | 0.3 | 19,794; 19,798; 19,806 | 3.9; 3.6; 4.3 | 13.2; 13.5; 20.5 | 186+273; 167+269; 192+275 |
| | 0.4 | 19,861; 19,828; 19,776 | 3.8; 3.6; 3.9 | 18.2; 23.4; 14.7 | 182+271; 176+269; 185+274 |
| 80,000 offered | 0.3 | 79,135; 79,208; 79,002 | 5.8; 5.2; 13.7 | 20.5; 21.6; 56.4 | 107+99; 103+102; 103+85 |
| | 0.4 | 78,966; 79,130; 79,272 | 6.1; 5.2; 6.2 | 29.1; 26.0; 45.9 | 104+101; 101+102; 106+98 |

The median throughputs differ by 3% at most, which is less than the runs of one commit do.

The median p99 is higher in all four trials on 16 nodes: by 2.4 ms flat out and with `production`, which is just outside 0.3's range, and by 4.7 and 7.5 ms at the fixed rates, which is inside it.
The host may not explain that, since 0.4's worst p99 at 20,000 came in its quietest round. But runs of 8 s include pgbench's start, and three cannot settle it.

PostgreSQL 15.18, with a synchronous standby and 16 clients, did 7,194, 7,697 and 7,491 tx/s (p50 1.8, 1.7 and 1.8; p99 24, 21 and 22).
With `production` it did 6,856, 7,084 and 6,874 (p50 1.9, 1.8 and 1.9; p99 27, 23 and 26).

## Serial ids and a job queue

[These cases](../scripts/idioms/run) had 4 nodes, 64 clients and 4 s. The figures are tx/s, and the ratio is that of the medians. They check counts, sums and that no job is taken twice, but not the order of ids, which 0.3 gets wrong.

| | 0.3 | 0.4 | Ratio |
|---|---|---|--:|
| An insert with a `bigserial` key | 28,613; 29,982; 24,027 | 22,748; 26,499; 22,171 | 0.80 |
| The same with `CACHE 1000` | 28,793; 30,772; 26,507 | 28,680; 31,686; 29,225 | 1.02 |
| Add to a hot row, then insert with a serial id | 23,052; 24,611; 21,470 | 20,080; 21,254; 19,836 | 0.87 |
| The same with `RETURNING` from the hot row | 17,348; 19,515; 16,918 | **1,121; 1,341; 1,254** | **0.07** |
| Take one job of 100,000 with `SKIP LOCKED` | 494; 524; 460 | 547; 488; 492 | 1.00 |

Additions share the hot row under escrow locks, so their draws overlap. With `RETURNING`, one transaction holds the row through its draw and its commit, which takes 0.8 ms here and would take longer on a real network.
The mean latency rose from 3.7 ms to 51. [A design that would avoid it](ordered-sequences.md#locks-that-are-not-yet-held) is not built.

The queue is no slower, but it is slow in both: a job takes about 130 ms, with the index that the manual advises. All 64 workers want the same first rows, which may be why. It was not profiled.

## Builds

One of each, from clean, with the crates already downloaded. Both guided builds ran their training and used the profile. 0.3 was built first, on a machine that had just started.

| | Seconds | CPU-minutes |
|---|--:|--:|
| 0.3, `make build` | 433 | 63 |
| 0.4, `make build` | 292 | 58 |
| 0.4, `make build-quick` | 124 | 26 |

## Kestrel again, at `495e80b2`

More of a payment's path changed after `1c4c5c5a`, so Kestrel's trials were repeated by the same method, on another such VM. No payment failed, and no run is left out.
The CPUs waited for the host for 6.7, 7.5 and 6.3 s in 0.3's rounds, and for 3.7, 8.6 and 6.7 s in 0.4's. A round took 65 or 66 s. The builds took 438 s (0.3) and 297 s.

| | | tx/s | p50 | p99 | User + system µs |
|---|---|---|---|---|---|
| Flat out | 0.3 | 131,202; 136,402; 131,240 | 10.8; 10.5; 10.8 | 22.2; 20.8; 22.1 | 78+52; 74+51; 77+53 |
| | 0.4 | 135,312; 129,688; 139,185 | 10.5; 10.9; 10.2 | 20.3; 21.0; 20.5 | 74+52; 77+54; 71+52 |
| `production` | 0.3 | 61,297; 65,236; 66,360 | 16.5; 16.1; 15.9 | 54.1; 43.7; 43.3 | 165+104; 160+97; 156+96 |
| | 0.4 | 64,912; 65,601; 67,741 | 16.0; 15.8; 15.5 | 44.9; 43.7; 40.6 | 161+98; 161+94; 151+95 |
| 4 nodes | 0.3 | 63,334; 57,627; 62,869 | 21.9; 23.7; 21.8 | 43.6; 49.7; 45.8 | 48+21; 54+21; 49+21 |
| | 0.4 | 60,224; 69,128; 65,988 | 22.9; 19.9; 20.9 | 45.3; 38.6; 40.9 | 51+22; 43+20; 46+20 |
| 20,000 offered | 0.3 | 19,812; 19,798; 19,885 | 3.7; 3.5; 3.7 | 12.9; 16.2; 13.9 | 175+272; 161+263; 165+270 |
| | 0.4 | 19,778; 19,873; 19,816 | 3.7; 3.6; 3.8 | **17.1; 17.2; 19.1** | 170+273; 164+268; 176+270 |
| 80,000 offered | 0.3 | 79,042; 79,269; 79,115 | 6.0; 6.0; 5.4 | 27.2; 44.0; 29.9 | 105+100; 103+101; 104+100 |
| | 0.4 | 78,933; 79,156; 79,455 | 5.2; 5.2; 5.6 | 23.9; 37.0; 40.0 | 100+105; 100+104; 101+102 |

In the first three trials, 0.4's median throughput is 3%, 1% and 5% higher. Each difference is less than the spread of 0.3's runs, so none counts as a gain.

At 20,000 offered, **every run of 0.4 has a worse p99 than every run of 0.3**, and the median is 3.3 ms higher. The first comparison had 4.7 ms, so this is probably a real cost. Its cause is not known.
At 80,000 the median p99 is again 7 ms higher, and again inside 0.3's range. The higher p99 flat out and with `production` did not recur.
