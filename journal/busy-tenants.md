# Blocks on a few busy partitions

**The problem.** TPC-C by go-tpc, with 16 warehouses, did 6,138 tx/s at `640491c5` on a quiet host. PostgreSQL with a standby did 4,390, and we want twice that. **That has not been shown.**

## What bounds it

A new order holds its district for about 18 statements and a commit. With 160 districts, the rate is therefore set by a statement's latency. Under load that was 0.7 to 0.9 ms inside the server, besides the client's own round trip.
Equal districts would give 1.4 times as much at 1,024 clients as at 256. The rate was flat, which points at one slow place.

By their hashes, and if primaries are dealt in turn, the warehouses fall on 10 of 20 shards. One shard has three, and one *partition* has two. A profile put a transaction's work at its warehouse at about 0.55 ms, so at 6,000 a second that shard is full.
That is an estimate: shards poll, so their CPU time does not show it. The profile is otherwise flat, with a fifth in sending.

## Changes

| Change | By itself |
|---|---|
| **Busy primaries are parted** (`shard/relief.rs`). One goes to its node's idlest shard, if that leaves it well below the source, and has for 1.5 s | On three real nodes with two busy tenants on one shard each, every node made one move, and no block failed. [Timed below](#on-a-quiet-host), though not by itself |
| Attested reads count as load | Without this the first never fired under TPC-C, and the second sitting was without it |
| **A range is dated by its own keys** (`range_times.rs`). It had counted as written by its partition's last record, so it waited for that sync, and had earlier partitions [confirm again](confirming-blocks.md) | Not counted alone |
| A read is dated before its own answer displaces the gateway's older sightings | Nor this |
| A partition that long blocks use has 4,096 buckets of write times, in 64 kB | Nor this. The three together took repeated confirmations from 5.6 a transaction to 2.9, with 4 warehouses on a crowded host. With 16 there were 0.5 |

A partition lists its last 512 written keys only while blocks read ranges there, so a payment pays one test. Any record that does not declare its keys counts as writing all.
A time for each table was rejected, since the tables whose ranges are read are those being written.

A move closes the partition to new blocks until the open ones end. A hot row alone is never moved. Loads count reads and records, and not time.

## Runs

On a virtual machine with 32 cores, four nodes of five, in tx/s. "Stolen" is how many CPUs on average waited for the host. **The second sitting's host was slower, so the two show no gain or loss.** Kestrel did 311,000 in the first and 248,000 in the second.

| TPC-C, with clients | Stolen | 32 | 64 | 128 | 256 | 512 | 1,024 |
|---|--:|--:|--:|--:|--:|--:|--:|
| First: PostgreSQL | 0 | 3,174 | 4,190 | 4,390 | | | |
| First: before | 0 | | 3,550 | 4,820 | 5,814 | 6,138 | |
| Second: closer dates, no move | 1.0 | | | | 4,351; 4,044 | 4,313; 4,454 | 4,160 |
| The same on seven cores a node, where three warehouses would share a shard too | 0.3 | | | | 4,126; 4,343 | 4,578 | |
| On five, with `item` a reference table | 0.05 | | | | 5,260; 5,053 | 5,436 | |

| Best of the numbers of clients | Stolen | `wallet` | `opposite-order` | `transfers` | `fare-caps` |
|---|--:|--:|--:|--:|--:|
| First: PostgreSQL | 0.4 | 1,788 | 4,670 | 11,221 | 21,939 |
| First: before | 7.0 | 25,275 | 3,747 | 19,736 | 32,081 |
| First: before | 0 | 47,730 | | | |
| Second | 3.8 | 29,092 | 4,539 | 37,562 | 57,485 |
| Second | 1.4 | 35,329 | 8,861 | 39,645 | 65,019 |

**Wrong guesses.** A stock level seemed to lock its warehouse's whole stock, but looks up its 200 rows. [The model](what-a-block-costs.md) gave `opposite-order` 16,200 at 512 clients, with no limit on CPU.

## On a quiet host

Under 0.1 CPU was stolen in these. [Later runs](release-0.6-measured.md#beside-postgresql) have the same with a profile-guided build.

| `4e19f9b6`, a plain release build | Shardline | PostgreSQL |
|---|---|---|
| TPC-C | 6,453; 6,580; 6,894, and with 256 clients 5,636; 5,849; 5,833 | 3,775; 4,874; 5,152 |
| `opposite-order` | 11,617; 11,369; 11,739 | 4,626; 4,836; 4,886 |
| `wallet` | 42,707; 44,102; 45,522 | |
| Its p99 at 23,000, in ms | 7.5; 6.4; 6.9 | |
| `scripts/idioms/run pay` | 19,655; 21,388; 22,450 | |

So the misses of `opposite-order` and of the wallet's p99 were probably the host's. Nor do [a ledger's exclusive locks](bugs/an-addition-lets-a-ledger-interleave.md) make anything here queue: `pay` did 22,381 before them,
and on three nodes of one core 29,154 of the wallet's taps had 98 lock waits.

### TPC-C is bound by CPU on every shard

[A patch](patches/block-trials.patch) had each shard time its own turns and waits, and switched between designs. At 6,500 tx/s, once the busy primaries were parted:

| | Part of a shard's time | ms for a transaction |
|---|--:|--:|
| Outside turns: clients' sockets and statements, and the links | About 50% | 1.5 |
| In turns, with no warehouse: items, backups and answers | 15% | 0.45 |
| Each warehouse adds | 20% | 0.5 |

Most shards were busy for 80 to 85% of the time, and the one with two warehouses in one partition for 95%. Before the moves, the one with three was at 99%. **So the guess of one slow place was mostly wrong:** even shards would give about 8,000,
or somewhat more as batches grow. Twice PostgreSQL needs a cheaper statement. In a profile on a crowded host, sends to clients and to peers had 8% each, and no function of ours 1% by itself.

| Trial, for 4 s with 512 clients | tx/s | |
|---|---|---|
| The first after a start, while primaries move and caches are cold | 5,895; 6,415; 6,422; 6,247 | |
| The next | 6,467; 6,518; 6,608 | Those below came later still, which may be worth 3% by itself |
| 1,024 clients | 6,588; 6,071; 6,392 | Probes rise from 4.5 a transaction to 8 |
| Always short naps; spinning; yielding | 6,802; 6,890; 6,870 | Too little to give up [sharing the CPUs](small-machines.md) |
| Always sleeping; long naps | 6,514; 6,481 | |
| Writes to a link at least 60 µs apart; 200 | 6,685; 6,569 | |
| The first shard polls the links as the others do | 6,891 | |
| New connections avoid the shards that were busiest in the last run | 7,029; 6,905 | Not kept: a pool connects before its load is known, and a passing report would skew it for good |
| Six cores a node | 5,786; 5,909 | The shards then queue for a CPU 7% of the time |
| go-tpc with `GOMAXPROCS=8` | 7,400 | Perhaps fewer of its threads need waking. PostgreSQL was not tried so |
| That, with short naps and connections that avoid busy shards more strongly | 8,110 | |

With `item` as a reference table the rate was no higher, which showed [a round trip for each listed key](bugs/a-block-locks-reference-rows-one-by-one.md).

The failures that we looked at were [deadlocks between a new order and a payment](interactive-locks.md), on the `FOR UPDATE` of a district or a customer. They remain.

## Not built

| Idea | |
|---|---|
| Take the quiet replicas off a full shard | [A patch](patches/reserved-shards.patch) has most of it. Perhaps a tenth more, once the partition with two warehouses is the limit |
| No probes from a block's first statement while it holds no lock | `opposite-order` sent 12 probes for each commit with 512 clients, on a crowded host |
| Move idle connections off a busy shard | About 5%, by the trial above. A session's state belongs to its thread |
| A `FOR UPDATE` that lets plain readers stay until it writes their columns | It would end most of the failures, and is a new mode of lock |
| One confirmation for each node | A new order's ten items take over half of its messages, by our reading |
| Answer a bare write before it has reached its row | It would spare 13 of those 18 trips, against the promises |
