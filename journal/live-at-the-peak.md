# `live` at the peak

## The problem
`live` is Kestrel's `production` variant with TLS and a continuous archive. The targets are a cross-shard p99 of 10 ms and a p99.9 of 25 at 220,000 tx/s for three minutes, and 360,000 flat out.
Plain Kestrel's are 5 and 10 ms, and 450,000.

All runs are of `scripts/measure --nodes 4 --riders=1000000`, on a fresh virtual machine with 32 CPUs (AMD EPYC). The nodes, the load and the archive share those and one disk.
*Wait* is the seconds for which its CPUs waited for their host, in the round that had the run. The books were right after every run. Builds have no profile unless it says so.

## The result
This is a guided build of `db206ef5` with the longer lead below, and without encryption. **Every target is missed,** plain Kestrel's tail only narrowly.

| | Wait | Thousand tx/s | p99, ms | p99.9 |
|---|---|---|---|---|
| Plain at 220,000 for 180 s | 9.0; 4.0; 6.1 | 220 | 6.0; 4.9; 5.3 | 12.4; 8.3; 8.4 |
| Plain, flat out for 6 s | 62; 3.0; 2.2 | 352; 376; 384 | 15; 13; 13 | 19; 18; 17 |
| `live`, flat out for 6 s | The same | 228; 262; 245 | 31; 27; 29 | 48; 37; 42 |
| `live` at 220,000 for 180 s, once | 62 | 204 | 13,107 | 13,959 |
| `live` at 170,000 for 180 s, twice | 3.0; 2.2 | 170 | 432; 93 | 618; 221 |
| `live+faults` at 130,000 for 42 s, with the kill's second | 9.0; 4.0; 6.1 | 130 | 104; 146; 144 | 276; 274; 287 |

The rate was lowered because the first run of `live` fell behind. So 220,000 was not tried on a quiet host.
With faults, the second of the kill had a p99 of 311 to 319 ms. The worst later second had 26, 130 and 33, and the 130 came straight after the kill's.

**`live` has spells of several seconds with a p99 of 200 to 650 ms.** They began after 80 s or more. [They look like overload, which the growing report brings on.](#the-spells)
Plain Kestrel's [single stall](background-bytes.md#three-minutes-at-91a6e4b3) did not come again, in these runs or in a traced one of 70 s. So its cause is still unknown.

## There was no regression since 0.5
A guided build of `2b7fdbb0` had looked slow, with no baseline beside it. Its waits were 19.8, 5.0 and 4.6. Plain did 310, 289 and 316 thousand flat out, and `live` 209, 196 and 207.
Offered 220,000 for 60 s, `live` served 188, 198 and 209 thousand, with a p99 of 9,110, 6,193 and 3,244 ms. So two commits ran in turn on one host.

| | Wait | Plain, thousand tx/s | `live` | `live` at 190,000 for 20 s: p99, ms |
|---|---|---|---|---|
| 0.5 (`1e39bdb9`) | 12; 0.5; 0.4 | 279; 302; 295 | 174; 202; 200 | 1,786; 406; 416 |
| `d2928c25` | 0.7; 0.9; 0.4 | 290; 284; 326 | 197; 192; 203 | 57; 492; 150 |

The likely cause is the host, since quiet ones differ too. The guided builds were not compared.

Links' gaps, admission by completions, the memory ledger and row security came next. They were timed on a busy host, which would hide a cost of under about 10%.

| | Wait | Plain | `live` |
|---|---|---|---|
| `d2928c25` | 52; 19; 32 | 210; 225; 277 | 166; 201; 184 |
| `6201f8de`, with the longer lead below | 56; 9; 37 | 224; 272; 227 | 129; 186; 171 |

## What the tail is made of
[A patch](patches/live-trials.patch) logs each phase of a turn, and each fsync, that takes over 6 ms. It matches those to `perf`'s samples.

| Cause | How it showed | Now |
|---|---|---|
| A shard is first to touch a huge page, which the host must then back | Phases of 6 to 20 ms in `clear_page_erms`, under any function that allocates. They came at one instant of each second, as the archive's round does | Mostly fixed |
| The archive's segment is written to the log's disk | 6 MB for each node and second. Fsyncs took up to 47 ms, and at most 8 with the archive in memory | Not fixed |
| Queueing | At three quarters of the flat-out rate the median is 5 ms, and the p99 of a typical 100 ms is 9 | Needs a cheaper payment |

The first cause shows only in memory that the machine has never used. So before each of these runs, a file in `/dev/shm` took the memory that the last had used. `live` ran at 150,000 for 18 s, in turn. The waits were 21, 13 and 2.5.

| | Slow phases on shards | p99, ms | p99.9 |
|---|---|---|---|
| Prefaulting 4 MiB ahead, as before | 119; 178; 187 | 28; 38; 26 | 41; 53; 39 |
| And the nodes' rounds out of step | 166; 198; 163 | 48; 30; 28 | 65; 50; 45 |
| And **prefaulting 64 MiB ahead**, also for blocks of up to 4 MiB | 22; 28; 33 | 28; 18; 18 | 39; 29; 30 |
| And the allocator never returns memory | 20; 25; 20 | 43; 20; 19 | 56; 31; 29 |

Only the longer lead was kept. It is an eighth of the heap, up to 64 MiB, and 4 MiB near the memory limit.
Never returning memory took the shards' page faults from about 800 a second to 2, and gained no latency.

These had memory that was used before, a lead of 8 MiB, and returned none. Each is two runs of 20 s at 150,000, with waits of 0.7 to 6.

| | p99, ms | Verdict |
|---|---|---|
| As it is | 12.9; 22.3 | |
| The archive in `/dev/shm` | 15.0; 10.8 | No slow fsyncs |
| No report each second | 12.9; 10.6 | Cuts and reports are not the main cause while the ledger is small |
| A long job's time slice is 50 µs, not 200 | 13.0; 12.2 | Within the noise |
| Six shards a node, not five | 15.4; 17.3 | More slow turns. In one run flat out, `live` gained 13% and plain 4%. Seven lost 10% and 19% |

**Wrong guesses:** that the allocator's purges caused the faults that mattered, and that a lead of 8 MiB would do. In fresh memory neither changed the count of slow phases much.
The longer lead was timed only together with the rounds out of step, which did nothing by themselves.

**Not built:** writing a directory's segments in small synced pieces. It would replace the library's durable write by our own, for an archive on the log's disk, which protects against no loss of that disk.

## The spells
The report sums the whole ledger about once a second, and the ledger only grows. So a fixed rate of payments is a rising load, on shards that have little to spare.
**That is the likely cause, and there is no fix.** The evidence is one run with no report at each of two rates, and the second rate's host was noisy.

[A patch](patches/live-spells.patch) samples the nodes' counters and threads each second, and sets the slowest seconds beside calm ones. Each table is one machine, in the order of its runs.

| `live` at 145,000 for 180 s, with frame pointers | Wait | p50, ms | p99 | p99.9 | Worst second's p99 |
|---|--:|--:|--:|--:|--:|
| As it is, under `perf`, in fresh memory | 14 | 6.8 | 61 | 104 | 154 |
| **No report** | 11 | 5.7 | **14** | **24** | 36 |
| With the report, the archive in `/dev/shm`, under `perf` | 6.4 | 6.2 | 31 | 65 | 113 |

There was no long spell at that rate, but there were short ones.
- In the slowest seconds the report's scan took 0.6 to 0.9 CPUs more than in calm ones. A report took 0.2 to 0.3 s after 90 s, and up to 1.5 s near the end.
- Late in the third run, seconds without a report had a p99 of 10 or 11 ms. Its worst second had a median of 36 ms, no fsync over 6 ms, and no phase of a turn over 10. So it was a queue, not a stall.
- Memory grew by 0.8 GB in the two seconds of that report, probably for the leaves that writers copy while a view is pinned.
- The first run also had stalls of 80 to 140 ms. Seven of the eight samples that were listed for them were in `clear_page_erms`. So the longer lead does not cover every burst in fresh memory.

| `live` at 160,000 for 170 s, in used memory | Wait | p50, ms | p99 | p99.9 | Spells over 200 ms |
|---|--:|--:|--:|--:|---|
| As it is | 50 | 50 | 1,245 | 1,491 | A short one at the start, and from 90 s to the end |
| A busy shard gives long jobs fewer slices | 32 | 35 | 1,057 | 1,106 | From 50 to 100 s, and shorter ones later |
| **No report** | 2.5 | 7.5 | **33** | **102** | None. The worst second had 139 |
| A time slice is 50 µs, not 200 | 1.0 | 8.4 | 2,408 | 2,556 | None for 135 s; void after that |
| As it is | 56 | 12,648 | 16,908 | 17,433 | Void |
| Fewer slices again | 41 | 10.6 | 251 | 354 | At 80 s, and from 165 s |

In the two void runs the machine seems to have been paused. Its wall clock gained about 9 and 60 s on the nodes' CPU time, and the runs took 16 and 64 s too long.

**A long spell is the load generator's backlog.** In the first run's last 15 s the median was 0.5 to 1 s, but no fsync took over 12 ms and no phase over 16.
The nodes served 141,000 to 170,000 a second, and 154,000 to 170,000 in the seconds in which no report ended. So they had about 5% to spare, and a backlog drained slowly or not at all.
The host took 0.1 to 0.6 CPUs in those seconds, so **that table cannot tell the report's part from the host's.** The spells at 170,000, above, had a quiet host.

| Other suspect | Evidence |
|---|---|
| Large checkpoints | Not the cause. With no report, they took the log from 130 to 370 MB a second at a p99 of 16 to 22 ms. The first run's worst seconds had a tenth as many of their bytes as its calm ones. They do use some of the spare CPU |
| Bases | None showed: the archive grew by an even 22 to 29 MB a second |
| The archive's writes to the log's disk | Not needed: the short spells came without them |
| The feed and the growth of trees | Not enough: with no report, a payment's CPU time and the p99 stayed level to the end. Neither was switched off |

**Tried, and not kept.** A long job gets a slice in each turn, and one more for each 48 requests, attempts and steps. The trial gave it only one for each 128, after a turn with 16 or more.
Spells came all the same, reports took up to 2.8 s against 1.3, and 1,426 and 166 payments were retried for overload. The scan's work is only put off, and its view is pinned for longer.
The shorter slice is undecided: it had the quietest host, and a second of at most 142 ms until the pause.

**What is left to try:** a cheaper scan for sums, or serving reports from the backups' copies on CPUs of their own. Any rate that `live` holds is a rate for a ledger of some size, so a figure should name that size.

## What the CPU is made of
Flat out a payment takes 80 + 25 µs of user and system time, against 50 + 18 for plain. The 20 shards are always busy, so they set the rate: 20 CPUs over 100 µs is 200,000.
A rate of 360,000 needs 56 µs. Under `perf`, with frame pointers, a payment took 123.

| Charged to the nearest function of ours | µs |
|---|--:|
| A client's connection, with its system calls | 15 |
| The event loop and other system calls | 6.5 |
| Writes to links | 5.2 |
| TLS | 5.0 |
| `Tree::put` and `Tree::get` | 5.1 |
| The disk's, the archive's and the feed's threads | 3.6, 1.9 and 1.5 |
| Any other function | Under 2 |

Without the first four rows altogether, a payment would still take three quarters of its time. So no local change reaches the target, and none was tried.

## Expiry
`kestrel-expiring:production+tls+archive` with `-Dkeep=1` did 135, 132 and 120 thousand, from its 31st second to its 46th. Just before, `live` did 180, 206 and 192 in its first 10 s. The waits were 3.9, 0.5 and 0.6.
That is **0.75, 0.64 and 0.62, and the target is 0.8.** The older cluster also has larger tables and checkpoints, so not all of the loss is expiry's.

In one profile a payment's shards took 29 µs more. The `DELETE` had 6.1 of them, locking and testing again 1.5, and binding the expression for each batch about 0.6. Commits, participants and backups had about 10.
**Deleting by ranges was not built.** Expired rows are scattered among riders' keys, and each ledger row has index entries in other partitions. A bulk path in SQL alone could save at most 8 µs of 150.
More needs rows that are stored by time, with local indexes, so that a whole tree or file can be dropped.

## A node killed, rebuilt and added
At 100,000 for 60 s (wait 2.0), the two seconds with the kill had p99s of 442 and 365 ms. Two later ones were over 25 ms, at 33 and 35. No fsync took over 7 ms, so the rebuild's bytes held up no commit for long on this disk.
For that reason **rebuilds, splits and bases are still not under [the checkpoints' budget](background-bytes.md).** It would limit a rebuild to 128 KiB for each fsync, which on a slow disk prolongs the time with one copy.
A disk with a quota of bytes may need it, and was not tried.

## Without the report on the shards
From here on `live` also encrypts its logs and its archive, and [its report's scan runs on spare CPUs](long-scans.md). **Every target is still missed.** These are guided builds, on two machines.

| | Wait | Thousand tx/s | p50, ms | p99 | p99.9 |
|---|---|---|---|---|---|
| Flat out for 5 s | 1.9; 0.3; 0.3 | 225; 269; 248 | 12; 9.6; 11 | 29; 21; 25 | 43; 29; 35 |
| At 180,000 for 180 s | 10; 7.5 | 180 | 5.3; 5.2 | 827; 72 | 987; 222 |
| At 170,000 for 110 s, on the other machine, in fresh memory | 27 | 170 | 5.8 | 29 | 55 |
| The same with the old scan, in used memory | 2.8 | 170 | 4.9 | 17 | 32 |

**A wrong guess: the report was not the spells' only cause.** Its scan took 0.6 µs for each payment, all off the shards, and spells came all the same. They were [traced later](the-spells-traced.md), and the spare thread was deleted.
A report's median time fell from 106 ms to 71 in the last two rows. Their tails cannot be compared, since the host and the memory differed.
One more run changed between the old scan, the loop on the shard and the spare thread every 8 s. It is void: its CPUs waited 184 s, and all three fell seconds behind.

### Where the time goes
Four nodes of five shards, flat out at 180,000 a second, by `perf` on the whole machine for 5 s. This build has no profile, and its wait was 2.9. A cross-shard payment took 14 ms, and 43 at p99.

| The machine's 32 CPUs | % | | A payment's 110 µs on shards | µs |
|---|--:|---|---|--:|
| Shards, in our code | 49 | | The kernel, mostly TCP | 23 |
| Shards, in the kernel | 13 | | Transactions and locks | 21 |
| The load generator | 13 | | SQL and values | 13 |
| Writing the log | 2.5 | | Trees and batches | 11 |
| The archive and the feed's reader | 1.7 | | Replication | 4.6 |
| Other | 1.4 | | TLS; `memmove` | 4.2; 4.2 |
| Idle | 19 | | Allocating; the connection; tokio | 3.5; 3.4; 2.9 |
| | | | The rest, much of it inlined futures | 19 |

The shards never wait, so a payment's time is queueing for them. No function of ours has 3%. There is no such table from before the change, but [the one above](#what-the-cpu-is-made-of) is as flat.

| Added to plain Kestrel | A tap's instructions | `pay`'s | User + system µs, in one run of 6 s |
|---|--:|--:|--:|
| Plain itself | 50,600 | 98,000 | 60 + 20 |
| Foreign keys | 500 | 4,800 | Not timed |
| Indexes | 4,600 | 16,000 | 6 + 2 |
| The feed, with its tickets and its reader | 19,000 | 28,300 | 9 + 3 |
| All three, and when timed the report | 23,800 | 47,900 | 17 + 5 |
| The archive, and when timed TLS, on top of those | 7,400 | 17,800 | 13 + 2 |
| Encryption, on top of that | Not counted | Not counted | 1 − 1, which is noise |

**The limit.** The mix is about 105,000 instructions. At one a cycle and 3 GHz, both assumed, that is 35 µs. With the kernel's 25 and the load generator's 23, the 32 CPUs would do about 385,000 a second.
Those instructions really take 57 to 93 µs. We take it that they wait for caches, since a payment runs through its code only once and a core has 512 kB of L2. The machines have no counters to show it.

| Tried, flat out for 5 s, guided, with a wait of 64 in all | Thousand tx/s |
|---|---|
| As it is | 206; 213 |
| 80 partitions, not 256, so that runs of records are longer | 218; 206 |
| The binary on a file system of huge pages; its mapping was not checked | 204; 217 |
| Each shard pinned to a CPU | 220; 217 |
| Six shards a node | 195 |

None was kept. Pinning's 4% is within the noise. On a third machine five, six and seven shards did 184, 182 and 148 thousand, so the default of five stays.
**No part of a payment was removed.** The largest that could go is the feed's, a tenth of the time, and it is spread over dozens of functions.

### Expiry, like for like
From the 33rd second to the 48th, `live` did 217,000 a second without expiry and 162,000 with it. That is **0.75,** in one pair of runs with waits of 1.5.
The sweeps deleted 239,000 rows a second meanwhile. Nothing in expiry was changed.
