# The rebuilt path, measured

**The question.** 0.4 gives a node [several cores](shard-threads.md), [compiles its programs](compiled-programs.md) and takes [fewer hops](fewer-hops.md).
Most of that was counted, not timed. What does a release's build gain over 0.3, and does it reach 220,000 tx/s with a p99 of 10 ms?

**The answer.** It does not. Its best p99 at that rate was 31 ms, and even at 100,000 it was 24 ms.
By the medians, four nodes do 1.5 times what 0.3 did on sixteen, and 1.6 times with `production`. At 20,000 tx/s the p99 fell from 14 ms to 4.6, but the nodes keep 20 cores busy where 0.3 kept 8.5.
**The host was busy for half of the rounds**, so these ratios are rough.

## Method

0.3 (`bcdd59e6`) and 0.4 at `f077cd9b` ran in turn, three times, on a VM with 32 cores (AMD EPYC) that ran nothing else. Each was built by its own `make build`, in 591 s and 315 s, and both made their profile.
Every trial had a fresh database. [The benchmarks](../docs/reference/benchmarks.md#one-machine) have the commands. No transaction failed, every check of the results passed, and no run is left out. No change is measured by itself.

The host had other tenants. *Stolen* is the seconds that the VM's CPUs together waited for it. It is known for a round, not for each trial. The trials ran in the order of the tables, except that PostgreSQL's Kestrel came before ours.

| | Stolen, s | CPU seconds used | Length of the round, s |
|---|---|---|---|
| 0.3 | 3.25; 1.07; **278.87** | 805; 801; 594 | 66; 65; 70 |
| 0.4, with PostgreSQL's trials | 12.01; **112.05**; **772.09** | 2,344; 2,220; 1,595 | 145; 145; 151 |

## Kestrel, driven by pgbench

500,000 riders, 1,024 clients and 8 s, with no warm-up. 0.3 has sixteen nodes of one core, and 0.4 has four nodes with the default of six each. Latencies are those of cross-shard payments, in ms. CPU time is the nodes', for one transaction.

| | | tx/s | p50 | p99 | p99.9 | User + system µs |
|---|---|---|---|---|---|---|
| Flat out | 0.3 | 145,780; 135,491; 50,787 | 9.8; 10.6; 27.8 | 18.4; 18.3; 53.4 | 31; 27; 71 | 68+48; 75+51; 114+122 |
| | 0.4 | 197,476; 215,954; 71,148 | 6.7; 6.2; 19.5 | 13.9; 12.0; 38.6 | 19; 16; 52 | 58+41; 56+36; 80+90 |
| 20,000 offered | 0.3 | 19,876; 19,820; 19,800 | 3.6; 3.5; 15.7 | 12.1; 14.1; 49.5 | 17; 21; 80 | 169+258; 164+258; 141+316 |
| | 0.4 | 19,434; 19,272; 19,306 | 2.2; 2.1; 10.8 | 4.6; 4.6; 23.3 | 7.2; 6.9; 31 | **415+598; 430+599**; 140+341 |
| 100,000 offered | 0.3 | 99,206; 99,071; 56,265 | 7.0; 6.3; 1,758 | 58.1; 29.9; 3,367 | 92; 60; 3,465 | 90+80; 91+79; 106+115 |
| | 0.4 | 97,042; 96,786; 74,261 | 4.8; 4.5; 963 | 25.2; 24.1; 1,836 | 50; 43; 1,879 | 84+88; 85+91; 75+88 |
| `production`, flat out | 0.3 | 64,099; 67,553; 27,358 | 16.1; 15.4; 38.4 | 47.4; 45.4; 89.3 | 158; 63; 124 | 158+97; 151+98; 235+205 |
| | 0.4 | 131,262; 100,646; 42,548 | 7.8; 8.5; 24.8 | 17.2; 35.1; 53.8 | 26; 58; 70 | 96+53; 100+63; 131+135 |
| Four nodes, flat out | 0.3 | 65,262; 72,324; 40,855 | 21.1; 19.3; 34.2 | 44.4; 34.9; 58.8 | 59; 46; 76 | 47+20; 42+18; 75+29 |
| 220,000 offered, 2,048 clients | 0.4 | 210,516; 159,862; 80,774 | 17.1; 938; 2,267 | 146; 1,928; 4,666 | 165; 2,057; 4,740 | 57+36; 66+44; 72+69 |

After `production`, the feed's reader caught up in 0.10, 0.15 and 0.09 s on 0.3, and in 0.15, 0.17 and 0.17 s on 0.4.

## Driven by `shardline bench`, and beside PostgreSQL

Each had 1 s of warm-up and then 3 s, unless the row says otherwise. 0.4 has four nodes. PostgreSQL 15.18 has a synchronous standby, and runs at `READ COMMITTED` unless a script asks for more.
Its `deadlock_timeout` is cut to 5 ms for `opposite-order`. **Only one number of clients was tried for each**, so neither system is known to be at its best. CPU time was not recorded.
`wallet`'s latencies are of all its transactions, and the others' are of those that cross shards.

| | Clients | tx/s | p50 | p99 | p99.9 | Clients' retries |
|---|--:|---|---|---|---|---|
| Kestrel, 220,000 offered for 8 s | 2,048 | 220,873; 219,797; 115,203 | 6.6; 4.7; 3,719 | **463**; 31.5; 5,308 | 549; 59; 5,374 | 0 |
| `wallet` | 256 | 26,201; 26,381; 17,395 | 9.6; 9.2; 11.2 | 15.9; 17.8; 42.5 | 19; 22; 52 | 0 |
| on PostgreSQL | 32 | 1,762; 1,816; 1,841 | 2.4; 2.3; 2.2 | 175; 174; 164 | 317; 262; 257 | 0 |
| `transfers` | 256 | 30,364; 32,361; 15,589 | 8.8; 8.3; 16.8 | 16.9; 16.3; 39.4 | 27; 29; 50 | 1; 2; 2 |
| on PostgreSQL | 256 | 12,699; 12,135; 4,617 | 19.2; 20.1; 47.6 | 63.0; 64.3; 231 | 119; 111; 463 | 2,411; 2,559; 2,936 |
| `fare-caps` | 256 | 51,665; 50,811; 11,937 | 5.4; 5.4; 23.6 | 11.8; 13.2; 46.9 | 16; 23; 56 | 1; 0; 0 |
| on PostgreSQL | 64 | 21,682; 18,701; 9,074 | 3.2; 3.7; 7.3 | 6.7; 8.2; 26.0 | 32; 32; 62 | 10,522; 10,575; 13,298 |
| `opposite-order` | 128 | 7,864; 7,351; 2,876 | 13.9; 14.7; 36.9 | 53.3; 58.4; 147 | 82; 87; 215 | 5,472; 5,254; 1,921 |
| on PostgreSQL | 64 | 5,013; 4,867; 3,438 | 10.5; 10.9; 13.0 | 73.2; 68.6; 79.9 | 169; 148; 463 | 5,084; 4,701; 4,404 |
| Kestrel, flat out for 5 s | 2,048 | 318,543; 142,677; 121,624 | 8.1; 13.4; 23.6 | 15.4; 58.6; 47.6 | 27; 74; 62 | 0 |
| on PostgreSQL, for 3 s | 16 | 8,104; 7,477; 6,178 | 1.6; 1.7; 2.1 | 20.6; 23.0; 25.9 | 36; 38; 49 | 0 |

The third run at 220,000 ended with 731,732 transactions unsent. The ratios of the medians to PostgreSQL's are 14 for `wallet`, 2.5 for `transfers`, 2.7 for `fare-caps` and 1.5 for `opposite-order`, which PostgreSQL won in the third round.

## What is not explained

- **The tail at a high fixed rate.** In 0.4's quietest round, 220,000 tx/s had a p50 of 6.6 ms and a p99 of 463, though that round did 318,543 flat out with a p99 of 15. That suggests a stall, not a lack of capacity. It was not traced.
- **pgbench falls 3 to 4% short of 20,000 on 0.4**, and 1% short on 0.3. Its 8 s include making the connections, which may have become slower. That was not timed.
- **A payment at 20,000 tx/s takes 2.4 times the CPU.** The shards [poll before they sleep](shard-threads.md), which is the likely cause. No run here had polling off.
- **Which limit pgbench finds.** It shares the cores with the nodes. The one run of 318,543 had a different client and twice the connections, and the busier rounds did not repeat it.
