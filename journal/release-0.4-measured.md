# Release 0.4, measured

## Beside 0.3 and PostgreSQL on 32 cores

**The question.** [The last comparison](the-rebuilt-path-measured.md) had a busy host, and the code has changed since. Which targets does the release meet?

**The answer.** By the medians, flat out it does 2.4 times what 0.3 does, 3.8 times with `production`, and 50 times what PostgreSQL does. That is 3.0 times [the baseline's](baseline.md) recorded 136,777, which was not rerun, so that ratio is rough.
It held 220,000 tx/s for a minute three times, with a p99 under 10 ms in two. **It misses the targets for user time, instructions, and TLS with expiry.** [The benchmarks](../docs/reference/benchmarks.md#one-machine) list the targets and the commands.

### Method

0.3 (`bcdd59e6`, sixteen nodes) and 0.4 (`20e7d48e`, four nodes with the default of five cores) ran in turn, three times, on a VM with 32 cores (AMD EPYC) that ran nothing else. PostgreSQL 15.18 ran in 0.3's rounds.
Each was built by its own `make build`, both at once, in 585 s, and both made their profile. Both profiles are trained on Kestrel, but only 0.4's on `production`. 0.4's `shardline bench` drove all but pgbench's runs.

A run had a fresh database, a million riders, 2,048 clients and 5 s after 2 of warm-up, unless its row says otherwise. They ran in the table's order, and none is left out. No change is measured by itself, and only one number of clients was tried for each.
Latencies are in ms. *Stolen* is the seconds that the VM's CPUs together waited for the host, with the run's set-up. For whole rounds that was 0.98, 0.25 and 0.25 s of 49 for 0.3, and **21.16**, 1.40 and 1.58 s of 189 for 0.4.

| | tx/s | Cross-shard p50 / p99 / p99.9 | The hot row's | User + system µs | Feed's lag, s | Stolen |
|---|--:|---|---|---|--:|--:|
| 0.3, flat out | 155,273 | 18.9 / 36.6 / 52.0 | 18.4 / 33.0 / 41.2 | 73+37 | | 0.75 |
| | 171,031 | 16.9 / 39.9 / 53.8 | 16.8 / 37.9 / 47.1 | 62+37 | | 0.06 |
| | 171,245 | 17.1 / 38.9 / 55.0 | 16.8 / 36.1 / 45.8 | 62+37 | | 0.05 |
| 0.3, 20,000 offered by 1,024 clients | 20,035 | 3.4 / 9.2 / 15.6 | 3.5 / 9.0 / 17.3 | 152+262 | | 0.10 |
| | 20,031 | 3.6 / 7.3 / 9.9 | 3.6 / 7.1 / 9.7 | 164+267 | | 0.10 |
| | 20,004 | 3.5 / 13.1 / 20.0 | 3.5 / 13.6 / 20.5 | 156+259 | | 0.10 |
| 0.3, `production` | 78,134 | 27.3 / 78.8 / 136 | 25.0 / 64.3 / 84.5 | 145+69 | 0.50 | 0.12 |
| | 79,148 | 27.5 / 73.7 / 121 | 25.7 / 63.7 / 84.5 | 143+67 | 0.27 | 0.07 |
| | 82,509 | 26.9 / 67.1 / 110 | 25.6 / 55.3 / 69.1 | 141+62 | 0.16 | 0.08 |
| PostgreSQL and a standby, 16 clients | 8,144 | 1.6 / 20.5 / 34.8 | 5.4 / 30.6 / 52.5 | | | 0.01 |
| | 8,021 | 1.7 / 21.0 / 36.4 | 5.4 / 29.7 / 43.3 | | | 0.01 |
| | 8,252 | 1.6 / 21.2 / 38.1 | 5.4 / 29.6 / 44.8 | | | 0.02 |
| 0.4, 20,000 offered by 1,024 clients | 19,980 | 2.1 / 3.7 / 5.9 | 2.1 / 3.7 / 5.5 | 293+416 | | 0.71 |
| | 20,078 | 2.0 / 3.2 / 4.0 | 2.0 / 3.1 / 4.2 | 275+397 | | 0.24 |
| | 19,957 | 2.0 / 3.3 / 4.3 | 2.0 / 3.3 / 4.1 | 267+397 | | 0.19 |
| 0.4, 220,000 offered for 60 s | 220,078 | 3.1 / **11.6** / 16.9 | 3.2 / **11.8** / 17.1 | 52+41 | | **19.71** |
| | 219,953 | 2.5 / 4.2 / 7.5 | 2.5 / 4.2 / 7.5 | 48+45 | | 0.52 |
| | 220,043 | 2.5 / 4.7 / 7.4 | 2.6 / 4.6 / 7.4 | 49+45 | | 1.03 |
| 0.4, `production` | 293,578 | 8.3 / 25.3 / 38.7 | 9.1 / 29.4 / 40.5 | 50+22 | 0.24 | 0.06 |
| | 299,691 | 8.6 / 21.6 / 29.9 | 9.9 / 23.7 / 31.5 | 49+22 | 0.26 | 0.07 |
| | 340,754 | 7.2 / 24.4 / 37.9 | 8.1 / 28.2 / 41.5 | 42+20 | 0.09 | 0.04 |
| 0.4, flat out | 392,179 | 7.4 / 12.7 / 17.9 | 7.7 / 12.3 / 14.7 | 35+18 | | 0.04 |
| | 409,092 | 7.0 / 14.0 / 18.9 | 7.2 / 14.1 / 18.1 | 33+18 | | 0.03 |
| | 429,825 | 6.7 / 11.5 / 14.8 | 6.8 / 11.2 / 13.5 | 31+17 | | 0.02 |
| 0.4, `production` with TLS and expiry, 30 s after 31 | 160,566 | 15.2 / 53.8 / 94.2 | 19.6 / 68.1 / 109 | 101+30 | 0.23 | 0.60 |
| | 165,136 | 15.0 / 45.8 / 80.9 | 19.8 / 56.3 / 135 | 99+28 | 0.26 | 0.42 |
| | 193,456 | 12.3 / 35.6 / 54.3 | 14.5 / 41.5 / 68.1 | 84+25 | 0.21 | 0.26 |
| 0.4 by pgbench: 8 threads, 500,000 riders, 8 s with no warm-up | 355,373 | 6.9 / 15.6 / 26.2 | 7.0 / 15.4 / 25.2 | | | 0.04 |
| | 359,076 | 6.9 / 13.3 / 22.8 | 7.2 / 13.3 / 22.7 | | | 0.12 |
| | 373,802 | 6.5 / 12.8 / 21.6 | 6.7 / 12.5 / 19.7 | | | 0.04 |

**In the second run with expiry, clients retried 1,016 times.** The reasons shown were a fare's and a refund's `40001`, from an overloaded partition, presumably the hot row's. They made the line longer than our wrapper kept, so **its count of failures and its check of the books were lost**.
In the other 29 runs nothing failed or was retried, and the books were right.

### What to make of it

- **The one p99 over 10 ms** came in the only run that lost much time to the host. That was a third of a core on average, so the target needs a quiet machine.
- **User time** is 31 to 35 µs flat out, for a target of 25. Instructions were counted apart, without a profile: 47,000 for a tap and 91,000 for three shards, for targets of 30,000 and 70,000.
- **With TLS and expiry** the rate is 0.41, 0.40 and 0.45 of plain's, for a target of 0.55. Sweeps ended 19 s behind each time, and deleted 308,149, 313,570 and 349,230 rows a second.
  That is 1.8 or 1.9 for each payment, which writes about 1.33: they were removing what the faster warm-up wrote. A steady state may be better, and was not measured.
- **Light load costs more CPU than it did.** At 20,000 tx/s the nodes keep 13 or 14 cores busy, where 0.3 keeps 8 or 9. They poll before they sleep.
- **Five seconds are short.** The only long run flat out, [of ten minutes](the-runtimes-targets.md) with expiry, was of an earlier build.
- **None of this holds for separate machines.** [On 200](../docs/reference/benchmarks.md#separate-machines) the target for p99 was missed, and a zone's loss at the peak collapsed the cluster.

## A thousand nodes on one machine

At `242f46bd`, optimised without LTO, on 32 cores with nothing else running. The target was to form within a minute, and to hold 2,000 a second with no needless failover.

They formed in 7.6 s and in 12.8 s, where 0.3 had not in 600. Kestrel's schema took 20 s. An idle node took 1.1% of a core and 39 MB.

| 2,000 a second offered for 20 s | Served | Cross-shard p50 / p99, ms | Never sent |
|---|--:|---|--:|
| `scripts/size many-nodes`: 256 clients, and a kill half way | **1,459** | 1,630 / 5,931 | 7,273 |
| 512 clients and no kill | 1,863 | 354 / 1,360 | 0 |
| The same cluster again | 1,985 | 375 / 1,229 | 0 |

None failed, the books were right, and the second cluster had no failover. The trial itself fails, and was behind before its kill: a payment takes so long that 256 clients cannot send 2,000 a second.
Some 700 threads were waiting for the one disk at any time, and the cores were about 90% busy, half of that in the kernel.
