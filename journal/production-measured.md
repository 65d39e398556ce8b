# `production`, measured

## The problem

[A real schema's costs](a-real-schema.md) had been counted, and never timed on a quiet machine. The targets are 0.7 of plain Kestrel flat out, with one slot under 2 s behind; 0.55 with TLS and an expiry that keeps up; and under 10% for [the archive](the-archive.md).

## The first timing

`scripts/measure --nodes 4`, flat out with 2,048 clients, on 32 cores (AMD EPYC). The build is `cargo build --release`, without a profile. Each case has 6 s after 2 of warm-up, but the last has 25 after 50, with `-Dkeep=10`.
The VM's CPUs waited 50, 31 and 0.2 s for the host in the three rounds of short cases, and 88, 0.5 and 0.3 s in the long ones.

| | tx/s | Cross-shard p99, ms | The slot's lag at the end, s |
|---|---|---|---|
| `kestrel` | 258,142; 241,479; 360,904 | 24; 30; 17 | |
| `production`, decoded on a shard | 187,654; 195,703; 220,945 | 45; 42; 67 | 0.70; 0.30; 0.35 |
| `production` | 189,561; 219,632; 242,970 | 38; 42; 36 | 0.15; 0.23; 0.06 |
| `production+archive` | 174,056; 227,063; 267,786 | 39; 45; 24 | 0.12; 0.04; 0.28 |
| `production+tls` | 212,946; 212,895; 232,600 | 31; 28; 42 | 0.11; 0.05; 0.28 |
| `kestrel-expiring:production+tls` | 134,134; 158,196; 160,401 | 57; 64; 61 | 0.07; 1.5; 0.27 |

So `production` had 0.73, 0.91 and 0.67 of plain's rate, and with everything 0.52, 0.66 and 0.44. Only the last of each is from a quiet round.
The archive's threads took 0.37 of a core in all, and its cost is lost in the differences between runs. Sweeps deleted 185,000, 167,000 and 230,000 rows a second, of about 1.33 for each payment, and the oldest was 33 s old each time. One is normally up to 30.

Two clusters differ by 10% in one quiet round. In the slower, the hot row's p99 is well above the rest, and at worst its payments were refused and sent again: 4,695 in one run.
The likely cause is flow control for the settlement row's partition, which also has that account's index entries. It was not traced.

## A thread for each slot

The profile of `production` less plain's is flat: no function adds over 1% of a payment's time. But by thread, the shard that served the slot spent about 1.4 µs on each of the *cluster's* payments, and a shard has about 4 µs for each.
That grows with the cluster, and holds up every payment that touches the shard.

| Option | Against |
|---|---|
| Each partition writes `pgoutput` | Each would need the schema as of the slot's position, and its settings. The merge would still be in one place |
| Write text straight from stored rows | A second decoder, and it only shrinks the share |
| Send each batch to a pool | Schemas and values are not `Send` |
| **The slot's own thread merges, decodes and encodes** | A thread for each slot that is read |

The shard still fetches the pages, checks the role and writes the socket. By itself that gained 1%, 12% and 10% above. The thread takes a third of a core, so one slot should reach about 600,000 payments a second; that was not tried.

## Expiry's batches

With expiry a payment took 131 µs of CPU, for 90 without. A batch of 256 ledger rows has index entries in most of 256 partitions, and each of those prepares and commits two entries.
Plain `DELETE`s of such rows took 20 and 19 µs each in batches of 256, and 8 and 9 in batches of 2,048, on a crowded host.
So a sweep that is 6 s old and behind its writers joins up to eight batches, as long as they take under 0.8 s and memory is ample. Always to do so would put pauses of milliseconds into a lightly loaded shard.

Not built: removing many rows from a leaf in one pass, and pinning only the tables that a report reads. With 50 s of rows a report takes a second, so there is always a pin, and most writes copy a leaf.

Without the test of memory, nodes with a limit of 160 MiB reached 213 as they worked off a backlog. With it they reach 169, and before joining 172.

## The second timing

Commit `60a19874`, in the same way. No run waited over 1.3 s for the host.

| | tx/s | Cross-shard p99, ms |
|---|---|---|
| `kestrel` | 307,861; 345,260; 327,588 | 19; 17; 18 |
| The same once, for 25 s after 50 | 327,163 | 18 |
| `production` | 226,561; 252,091; 212,330 | 38; 28; 82 |
| `production@110000` | All of it | 7.0; 6.5; 6.4 |
| `production+archive@110000` | All of it | 7.6; 6.7; 7.1 |
| `kestrel-expiring:production+tls` | 148,724; 150,069; 164,566 | 71; 59; 39 |

`production` has 0.74, 0.73 and 0.65 of plain's rate, and the slot ended at most 0.73 s behind. The archive adds 9%, 3% and 11% to the p99. **With TLS and expiry it has 0.48, 0.43 and 0.50, which misses 0.55.**

**Joining batches did not raise the rate.** Sweeps deleted more, 250,000 to 260,000 rows a second, so they were catching up. But the oldest was 48, 48 and 33 s old, and the slowest report took 5 to 7 s, for 2.3 to 3.4 before.
The two builds were not run in turn, and 75 s is too short for a steady state. A run of several minutes should decide whether joining stays; `MOST_JOINED = 1` turns it off.

## The guided build

Its training had no index, foreign key, feed, expiry, TLS or archive, so all that code was laid out as cold. It now has them, and blocks with savepoints and range reads, for 45 s more. The gain was not measured.

## Half an hour

`production` with TLS, rows kept for 60 s, a report each second and one slot read, before the two changes above. Four nodes of two cores shared a host with a load of 66 to 190, where a shard waited for a CPU 2.7 times as long as it ran.
Their peak there was only 8,644 tx/s, so they ran at 4,322 for 1,800 s.

| | |
|---|---|
| Payments | 7.8 million. None failed or was sent again, and there was no failover. Cross-shard p50 78 ms, p99 264 |
| The books | Right, and again after a cold start |
| The feed | 10.7 million changes, in order. Their counts and sums equal those of the stored and expired rows. Its lag was under 1 s wherever it was sampled |
| Expiry | 10.0 million rows, at a lag of at most 48 s |
| A node's rows | 32 to 36 MB from the second minute on |
| Its resident memory | 151 to 160 MB after five minutes, and 158 to 167 at the end. That rise was not traced |
| Disk, for all | 785 to 839 MB from the third minute on |

## A schedule for sweeps

Sweeps now [go by a schedule](bugs/expiry-fell-behind-its-writers.md). One cluster ran `kestrel-expiring:production+tls` flat out for 255 s with `-Dkeep=10`, and changed its rule twice. Its CPUs waited 13 s for the host. Each figure is of 15 s.

| In this order | Thousands of tx/s | Thousands of rows deleted a second | Lag, s |
|---|---|---|---|
| Before any deletes | 203, 195 | | |
| The schedule | 145, 143, 155, 158 | 278, 264, 225, 199 | 18 or 19 |
| And the ledger's batches joined | 167, 154, 149, 149, 156 | 200, 216, 221, 228, 210 | 17 to 31 |
| The old pace | 174, 157, 165, 144, 147 | 100, 172, 124, 203, 264 | 30 to 45 |

Joining again gained nothing, and is gone. Then the two builds took turns, in `scripts/measure --nodes 4 --warmup 31 --seconds 30 -Dkeep=1 kestrel-expiring:production+tls`.
Those are the first two periods with deletes, which remove what was written at the higher rate before them.

| | tx/s | Rows deleted a second | Lag, s | Cross-shard p99, ms | The slowest report, s | Waited for the host, s |
|---|---|---|---|---|---|---|
| Before | 76,447; 169,709; 161,689 | 102,829; 181,986; 186,659 | 20; 35; 35 | 85; 43; 57 | 1.5; 1.2; 2.3 | 507; 13; 0.4 |
| Now | 131,329; 170,624; 150,788 | 228,697; 253,540; 242,710 | 20; 19; 19 | 57; 65; 45 | 0.5; 0.6; 0.4 | 113; 0.3; 0.5 |
| `kestrel` for 3 s, just before | 129,564; 327,671; 328,789 | | | 50; 20; 17 | | |

**So expiry keeps up, but 0.52 and 0.46 of plain's rate still miss 0.55.** The slot ended at most 0.21 s behind. Without TLS or expiry, four runs of 5 s had 239,000 to 251,000 beside one of plain with 324,000, which is 0.74 to 0.77.

**A wrong guess:** that an even pace would raise the rate, since one shard's burst holds up all. The cost is in the rows.

| An expired row, on an otherwise idle cluster with no feed | A statement's, with a local index | The ledger's, with two global ones |
|---|--:|--:|
| Instructions without LTO, on one node with no backup, in 8 and 64 partitions | 26,800 | 49,300 |
| Bytes written to all logs, on four nodes with 256 partitions | 95 | 172 |
| Bytes and packets between nodes | 43, 0.04 | 381, 0.18 |
| Two-phase commits | 1 in 256, for the trigger's total | 1 in 256, across most partitions |

Deleting a child checks no foreign key, and the archive takes no event for it. The profile is flat: `memcpy` has a tenth of the instructions, and no other function much over a twentieth.
Comparing short keys as integers took 460 instructions a row off the write set, and sizing a lone share at once took 1,000 off `split`. Neither was timed by itself.
TLS's own functions took 6 µs of a payment's 211 on a crowded host, and `writev` one more. Expiry took about four times that.

**Retries.** Only the long run had any, 124 of 41 million. Their cause is still not known. Starving a shard of the settlement row's node made flow control queue 2,400 attempts, but refuse none.
`scripts/measure` now prints the reasons.
