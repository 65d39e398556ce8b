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

**`live` has spells of several seconds with a p99 of 200 to 650 ms, which are not traced.** They began after 80 s or more, so the shorter traced runs below missed them.
The suspects are the checkpoints of large partitions, and the report, which by then scans millions of rows for up to 0.9 s.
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
| No report each second | 12.9; 10.6 | Cuts and reports are not the main cause |
| A long job's time slice is 50 µs, not 200 | 13.0; 12.2 | Within the noise |
| Six shards a node, not five | 15.4; 17.3 | More slow turns. In one run flat out, `live` gained 13% and plain 4%. Seven lost 10% and 19% |

**Wrong guesses:** that the allocator's purges caused the faults that mattered, and that a lead of 8 MiB would do. In fresh memory neither changed the count of slow phases much.
The longer lead was timed only together with the rounds out of step, which did nothing by themselves.

**Not built:** writing a directory's segments in small synced pieces. It would replace the library's durable write by our own, for an archive on the log's disk, which protects against no loss of that disk.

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
