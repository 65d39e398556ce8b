# Release 0.6, measured

0.6 (`4f756fe2`) and 0.5 (`1e39bdb9`) ran in turn, three times. [The benchmarks](../docs/reference/benchmarks.md) have the tables, the commands and the targets. Later commits were not measured.

Plain Kestrel's p99 at the peak fell from about 120 ms to 9, and the ordinary ledger passes 20,000 a second. Throughput is not shown to have changed.
**`live` at the peak, the rates flat out, the three targets for interactive transactions and the goodput under overload are all missed.** The last was not traced.

## The method, and its weak points

One virtual machine with 32 cores (AMD EPYC), 128 GiB and 70 GB of free disk ran nothing else. Both guided builds were made on it at the same time. Each release was driven by its own `shardline bench` and `scripts/measure`.

- The wait for the host is known only for a whole turn. Each turn of 0.5 began with one long run of 0.6, then `sync` and 3 s of rest. Its last two turns waited far more than any of 0.6, and we cannot tell in which part.
- The runs at a fixed rate last 60 s, where the targets ask for three minutes. Those beside PostgreSQL last only 3 s.
- Overload, full nodes and `live+faults` ran once each. The first two were driven by scripts that are not in the repository.
- The replay read its log from the page cache, and the plain read that it is compared with did not.
- TPC-C, expiry, scans, pgbench's Kestrel and `make count` were not run.

| Round | 0.5's turn: seconds | The CPUs' wait, s | 0.6's turn: seconds | The CPUs' wait, s |
|--:|--:|--:|--:|--:|
| 1 | 242, with overload | 5.0 | 375 | 3.4 |
| 2 | 277, with full nodes | 80.4 | 376 | 12.3 |
| 3 | 180, with `live+faults` | 107.4 | 373 | 25.5 |

## The runs

Each case has its three rounds in order. A line has the rate, user + system µs, and p50/p99/p99.9 in ms. `hot` is the hot row's payments, and `beside` the reports. `right` is the check of the books. No transaction failed.

0.5:

    kestrel@220000 220001/s cpu 53+41 3.0/124/194 hot 3.1/124/195 right
    kestrel@220000 220733/s cpu 55+37 5.4/121/217 hot 5.6/122/218 right
    kestrel@220000 219984/s cpu 53+40 3.6/87.5/137 hot 3.6/88.1/137 right
    kestrel 372025/s cpu 37+19 7.5/15.2/49.7 hot 7.6/15.1/49.9 right
    kestrel 318759/s cpu 44+21 9.0/19.1/45.8 hot 9.2/18.7/45.8 right
    kestrel 340012/s cpu 41+20 8.3/19.5/49.7 hot 8.4/18.6/49.1 right
    production+tls+archive 255252/s cpu 59+24 9.7/36.1/118 hot 11.8/53.0/137 beside 1.5/s 48.1/185/185 feed 0.204s right
    production+tls+archive 231109/s cpu 66+25 10.9/29.4/93.2 hot 12.9/31.4/95.7 beside 1.0/s 80.4/99.8/99.8 feed 0.09s right
    production+tls+archive 213554/s cpu 70+28 11.5/42.8/130 hot 17.3/52.5/136 beside 1.0/s 68.1/173/173 feed 0.158s right

0.6, whose retries here were for deadlocks:

    kestrel@220000 219954/s cpu 53+42 2.8/6.2/15.9 hot 2.9/6.4/16.5 right
    kestrel@220000 219926/s cpu 55+39 3.3/9.3/21.0 hot 3.4/9.7/20.9 right
    kestrel@220000 219950/s cpu 54+40 3.3/9.2/16.5 hot 3.4/9.3/16.8 right
    kestrel 385090/s cpu 36+18 7.3/17.1/23.0 hot 7.5/17.1/22.0 right
    kestrel 326409/s cpu 43+20 8.9/20.6/37.9 hot 9.1/22.3/39.4 right
    kestrel 397726/s cpu 34+18 7.1/12.2/21.2 hot 7.2/11.9/19.1 right
    production+tls+archive 252316/s cpu 61+24 10.2/26.1/38.4 hot 11.6/28.3/41.0 beside 1.1/s 87.5/102/102 feed 0.339s right
    production+tls+archive 223890/s cpu 69+26 11.3/36.4/52.7 hot 15.5/39.9/55.8 beside 0.2/s 36.4/47.1/47.1 feed 0.053s right
    production+tls+archive 238087/s cpu 65+25 10.4/31.4/42.5 hot 17.1/33.5/44.0 beside 1.2/s 43.0/68.1/68.1 feed 0.099s right
    live 253777/s cpu 61+24 10.2/22.8/30.9 hot 11.3/24.2/32.1 beside 1.0/s 58.9/94.7/94.7 feed 0.085s right
    live 231954/s cpu 67+26 11.4/28.3/39.2 hot 14.6/30.2/39.9 beside 0.6/s 45.1/86.5/86.5 feed 0.18s right
    live 243555/s cpu 63+25 10.6/25.7/36.9 hot 13.1/27.8/39.4 beside 0.6/s 33.8/54.3/54.3 feed 0.119s right
    live@220000 219993/s cpu 68+29 7.8/150/185 hot 8.4/159/193 beside 0.9/s 119/737/737 feed 0.048s right
    live@220000 219158/s cpu 71+27 36.6/285/319 hot 40.2/287/322 beside 1.0/s 146/627/627 feed 0.16s right
    live@220000 214088/s cpu 72+27 129/1655/1753 hot 132/1663/1761 beside 1.3/s 135/492/492 feed 0.117s right
    live@170000 169962/s cpu 79+46 4.0/11.2/18.8 hot 4.1/11.5/19.2 beside 0.9/s 44.0/126/126 feed 0.133s right
    live@170000 169974/s cpu 83+43 4.7/15.2/26.2 hot 4.9/16.1/27.8 beside 0.9/s 58.9/212/212 feed 0.258s right
    live@170000 169890/s cpu 80+45 4.3/11.5/16.9 hot 4.4/11.8/17.0 beside 1.0/s 39.9/78.3/78.3 feed 0.299s right
    kestrel-statements/1024 93848/s cpu 131+92 12.2/25.5/34.8 hot 12.7/19.3/23.7 retries 168 right
    kestrel-statements/1024 88690/s cpu 139+95 13.0/28.2/39.2 hot 14.5/24.8/30.2 retries 149 right
    kestrel-statements/1024 82267/s cpu 146+108 14.1/26.1/34.6 hot 14.5/19.1/23.0 retries 152 right
    wallet/1024 61563/s cpu 268+71 15.6/41.5/56.3 right
    wallet/1024 58429/s cpu 290+71 16.1/51.5/67.6 right
    wallet/1024 70365/s cpu 238+61 14.1/27.6/35.8 right
    fare-caps/1024 115980/s cpu 113+66 10.1/15.9/19.2 retries 1 right
    fare-caps/1024 100914/s cpu 130+74 11.5/18.7/21.9 retries 2 right
    fare-caps/1024 113962/s cpu 111+70 10.1/17.1/20.2 right
    transfers/1024 62257/s cpu 181+154 17.3/29.3/39.2 retries 24 right
    transfers/1024 57866/s cpu 209+151 18.4/33.5/45.1 retries 18 right
    transfers/1024 57816/s cpu 206+153 19.1/31.6/42.0 retries 22 right
    opposite-order/512 14036/s cpu 729+714 21.0/228/385 retries 35000 right
    opposite-order/512 13232/s cpu 777+759 23.2/197/266 retries 33817 right
    opposite-order/512 12945/s cpu 759+802 22.1/212/328 retries 33968 right

0.6's idioms, with the mean latency. Each was right, and no worker found the queue empty.

    insert 31746/s 2.0 ms; 29305/s 2.2 ms; 32813/s 2.0 ms
    pay 24371/s 2.6 ms; 23509/s 2.7 ms; 26241/s 2.4 ms
    queue 16785/s 3.8 ms; 14968/s 4.3 ms; 15740/s 4.1 ms
    pay-returning 16464/s 3.9 ms; 14961/s 4.3 ms; 15186/s 4.2 ms
    pay-returning, 512 clients 38789/s 13.2 ms; 37502/s 13.7 ms; 38311/s 13.4 ms

PostgreSQL 15, in 0.6's turns:

    kestrel/16 8296/s 1.6/20.2/36.4 hot 5.4/31.4/48.1 right
    kestrel/16 8243/s 1.6/19.7/34.0 hot 5.2/26.9/46.1 right
    kestrel/16 7719/s 1.7/21.9/35.1 hot 5.8/31.4/38.1 right
    wallet/8 2377/s 1.9/17.3/25.9 right
    wallet/8 2192/s 2.1/17.8/28.4 right
    wallet/8 2231/s 2.0/18.1/26.8 right
    fare-caps/128 21406/s 4.5/25.6/47.6 retries 11779 right
    fare-caps/128 19152/s 4.9/29.3/46.3 retries 11331 right
    fare-caps/128 18674/s 5.4/29.1/47.6 retries 10958 right
    transfers/256 13337/s 18.4/58.1/101 retries 2452 right
    transfers/256 12621/s 20.1/61.4/99.8 retries 2256 right
    transfers/256 12588/s 20.0/61.7/101 retries 2326 right
    opposite-order/64 5020/s 10.5/68.1/162 retries 5253 right
    opposite-order/64 4803/s 10.7/71.2/206 retries 4984 right
    opposite-order/64 4709/s 10.8/75.3/188 retries 5045 right

0.6's single runs, of overload, full nodes and faults:

    2: capacity 7184 before and 10011 after; served 6506 a second, 76%; well again after 1 s; failovers 0; rss=265/264/277
    3: capacity 10011 before and 8230 after; served 4909 a second, 54%; well again after 5 s; failovers 0; rss=436/397/427
    10: capacity 8230 before and 6548 after; served 4374 a second, 59%; well again after 4 s; failovers 0; rss=488/521/517
    books: right

    idle: 4.0s cpu=2.1s written=1MiB sent=1MiB copied=False tps min/mean=452/495 p99 median/worst=4/6 ms failed=0
    crash: 5.5s (restart 3.83, whole 1.39) cpu=37.0s written=3MiB sent=2MiB copied=False tps min/mean=476/503 p99 median/worst=8/78 ms failed=0
    planned: 9.0s cpu=37.9s written=10MiB sent=3MiB copied=False tps min/mean=480/503 p99 median/worst=6/10 ms failed=0
    replay: 3434 MiB in 3.467s, read 8.12s, ratio 0.4
    backup: 34.9s 7164 MiB, 210 MiB/s cpu=136.5s written=57MiB sent=4137MiB copied=False tps min/mean=422/493 p99 median/worst=12/479 ms failed=0
    split: 20.1s 5 of 16 partitions of 375 MiB, 81 MiB/s cpu=66.0s written=5519MiB sent=1831MiB copied=False tps min/mean=467/504 p99 median/worst=5/8 ms failed=0
    rss=5542/5150/5581 rows=4290/4079/4284 log=6293/6158/5977
    books right

    live+faults@150000 150017/s 98.3/1614/1671 hot 109/1622/1671 beside 1.1/s 117/305/305 feed 0.234s added in 10s retries 514 right
      of 62 s, p99 over 10 ms in 57 and over 25 in 44 32:848 33:1073 34:1221 35:1409 36:1614 37:1688 38:1638 39:1589 40:1565 41:1540 42:1204 43:872

## Earlier figures

These stood on the benchmarks' page until this measurement. [0.5's own runs](what-the-fixes-of-0.4-cost.md#at-87e5e9c8) and [0.4's](release-0.4-measured.md) have their entries.

### Development builds of 0.6

A development build of 0.6, made by `make build`, was offered 220,000 tx/s for 60 s, three times. Four nodes shared a virtual machine with 32 cores (AMD EPYC) and one disk with 2,048 clients and a million riders.
The same binary ran in turn with 0.5's pacing of checkpoints. The VM's CPUs waited at most 1.1 s for the host in a run. [The journal](background-bytes.md) has the method.

| | tx/s | p50 | p99 | p99.9 |
|---|---|---|---|---|
| **220,000 offered, for 60 s** | 219,969; 220,047; 220,057 | 2.5; 2.5; 2.4 | 4.3; 4.5; 4.1 | 6.8; 7.2; 6.1 |
| with 0.5's pacing | 220,058; 219,959; 220,014 | 2.6; 2.5; 2.5 | 86; 77; 108 | 154; 157; 164 |

The next runs are of a later build, on another such VM. `live` is the `production` variant with TLS, encryption and a continuous archive. Its rows are of a still later build.
[The journal](live-at-the-peak.md) says what its time is made of.

| | tx/s | p99 | p99.9 | The CPUs' wait for the host, s |
|---|---|---|---|---|
| **220,000 offered, for 180 s** | 220,022; 219,956; 220,011 | 6.0; 4.9; 5.3 | 12.4; 8.3; 8.4 | 9.0; 4.0; 6.1 |
| Flat out, for 6 s | 352,030; 376,158; 384,342 | 15; 13; 13 | 19; 18; 17 | 62; 3.0; 2.2 |
| **`live`, flat out, for 5 s** | 225,228; 268,966; 247,988 | 29; 21; 25 | 43; 29; 35 | 1.9; 0.3; 0.3 |
| `live`, 180,000 offered, for 180 s | 179,639; 179,970 | 827; 72 | 987; 222 | 10; 7.5 |

A busy host makes the tail far longer. In two plain runs of 180 s whose CPUs waited 231 and 827 s, p99 was 1,286 and 7,832.

### The goals, as they stood

| Goal | Result | |
|---|---|---|
| At 220,000, a cross-shard and hot-row p99 of 10 ms | At most 6.0 | Met on 0.6, on a quiet host; **missed** by `live` |
| There, a p99.9 of 50 ms | At most 12.4; 87 in one run of an earlier build | Met in the latest three runs; **missed** by `live` |
| 300,000 flat out, and 220,000 by pgbench | At least 370,000, and 355,000 on 0.4 | Met; by pgbench, on 0.4 |
| At 20,000, a p50 of 2.3 ms and a p99 of 4 | At most 2.1 and 3.7 | Met on 0.4 |
| 25 µs of system time, flat out | 18 to 19 | Met |
| 25 µs of user time | 31 to 37 | **Missed** |
| 30,000 instructions for a tap, and 70,000 for three shards | [47,000 and 91,000](../docs/reference/benchmarks.md#what-a-payment-costs) | **Missed** |
| `production` at 0.7 of the plain rate | 0.70 to 0.75 | Met |
| With TLS and expiry, 0.55 | 0.40 to 0.45 | **Missed** on 0.4 |

    make build
    scripts/measure --nodes 4 --seconds 5 kestrel kestrel@20000/1024 production
    scripts/measure --nodes 4 --seconds 60 kestrel@220000
    scripts/measure --nodes 4 --seconds 60 --explain live live@220000 live+faults@150000
    scripts/measure --nodes 4 --warmup 31 --seconds 30 -Dkeep=1 kestrel-expiring:production+tls
    scripts/measure-scans
    scripts/measure --postgres --seconds 5 kestrel/16

    target/release/shardline cluster start --dir data/bench    # for pgbench
    examples/kestrel/run $(seq -f 127.0.0.1:%g 5433 5436) --riders 500000 --clients 2048 --threads 8 --seconds 8
    target/release/shardline cluster stop --dir data/bench && rm -r data/bench

### Beside PostgreSQL

`make build` near `1e01ae43`, on four nodes of five cores, flat out for 3 s, or 5 for TPC-C. Other tenants took under 0.1 CPU. The numbers of clients, in brackets, were the best in earlier trials.
PostgreSQL 15 has a synchronous standby, and a `deadlock_timeout` of 5 ms for `transfers` and `opposite-order`.

| [Workload](../examples/README.md) | Shardline, tx/s | p99 | PostgreSQL, tx/s | p99 |
|---|---|---|---|---|
| `wallet` | 52,332; 52,572; 53,973 (1,024) | 59; 58; 40 | 2,101 (8) | 19 |
| `wallet`, 25,000 tx/s offered | 25,037; 24,886; 24,883 (512) | 6.9; 6.4; 8.9 | | |
| `transfers` | 54,816; 56,135; 51,732 (1,024) | 34; 33; 35 | 12,063 (256) | 65 |
| `fare-caps` | 98,683; 99,289; 98,369 (1,024) | 17; 17; 18 | 15,925 (128); in an earlier run 21,939 | 33; 16 |
| `opposite-order` | 12,432; 13,252; 12,889 (512) | 205; 197; 203 | 4,711 (64) | 77 |
| TPC-C by go-tpc, 16 warehouses, loaded once | 6,853; 6,853; 7,332 (512) | | 4,101; 4,070; 3,773 (128); in earlier runs up to 5,152 | |

About one in 1,000 of Shardline's TPC-C transactions failed, since read locks can deadlock and go-tpc does not retry. [The journal](busy-tenants.md) has more runs.

    scripts/measure --nodes 4 --warmup 1 --seconds 3 wallet/1024; scripts/tpcc 512 512 512    # and with --postgres

### Serial ids and a job queue

The same build and nodes, with 64 clients.

    scripts/idioms/run --seconds 2 insert pay pay-returning queue

| | tx/s |
|---|---|
| An insert with a `bigserial` key | 25,276; 26,362; 28,478 |
| A function that adds to one hot row, then inserts a row with a serial id | 21,936; 21,193; 21,408 |
| The same with `RETURNING` from the hot row, before [groups](hot-groups.md) | 787; 843; 808 |
| Taking the first free job of 100,000 with `SKIP LOCKED` | 12,696; 13,707; 14,079 |

### Simulated machines

Kestrel at full load from the start, for 4 to 5 s, in [the scale simulator](../docs/internals/scale-simulator.md). [The journal](metastable-overload.md) has the commands, and how each build differed from the release.

| Nodes, and tx/s offered | Seeds | Result |
|---|--:|---|
| 200, 220,000: `production` with an archive; a zone is lost and returns | 10 | Held, none failed; cross-shard p99 0.5 to 0.9 s |
| 48, 130,000: the same, but the zone stays away | 1 | 125,000 |
| 48, 75,000: `production`'s fares alone, more than the hot row can take | 1 | A steady 55,000 |
| 1,000, 1.1 million: plain, without the present overload controls | 1 | The hot row's node was swamped in 0.4 s |

### Separate machines

These are virtual machines with 4 cores and 16 GB on shared hosts, whose network is a tunnel in user space. **The hosts decide the latency more than the code does.**
The nodes had no TLS, and 0.4 was built without LTO or a profile. [The journal](a-real-schema-on-separate-machines.md) has the details.

| Nine machines at 9,900 tx/s: three runs each, in turn, of 12 s | 0.3, p50 | p99 | 0.4, p50 | p99 |
|---|---|---|---|---|
| Kestrel | 25; 27; 23 | 64; 54; 50 | 25; 28; 24 | 53; 54; 50 |
| `production` | 89; 77; 69 | 188; 157; 129 | 29; 31; 29 | 70; 67; 74 |
| A bare round trip | 1.8; 2.2; 2.0 | 6.8 | 2.0; 2.2; 2.5 | 7.1; 8.4; 8.7 |

Release 0.4 also ran 1,000 nodes on 200 machines, for 12 s. They served 49,000 of 50,000 tx/s of plain Kestrel, at 36 / 1,704. They had a million riders.
