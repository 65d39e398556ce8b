# The cost of `live`

## The problem
[`live`](live-at-the-peak.md) does about 240,000 tx/s flat out with a guided build, and its p99 at 220,000 is 150 ms or more. The targets are 300,000 and 25 ms.
Indexes, keys and the feed add half to a payment's instructions, so the plan was to find the largest of those and cut them.

**There is no large item, and the targets are not met.** Two shards turned out to be fuller than the rest, and relieving them gave perhaps 3 to 6%, which three runs cannot tell from the noise.

All runs are of `scripts/measure --nodes 4 --riders=1000000`, on a fresh virtual machine with 32 CPUs that also ran the load. **The builds have no profile,** so they do about a fifth less than guided ones,
and 170,000 stands in for 220,000. *Wait* is the seconds for which the CPUs waited for their host. Latencies are cross-shard, in ms. The books were right after every run.

## The result
The two commits ran in turn, with waits under 1 s.

| | `42e70d67` | With the changes below |
|---|---|---|
| Flat out for 10 s, thousand tx/s | 204; 197; 196 | 214; 195; 209 |
| Its p99 | 34; 35; 41 | 30; 28; 33 |
| By how much the hot row's median is above the others' | 1.1; 3.9; 8.3 | 1.3; 1.3; 0.7 |
| User + system µs | 81+26; 84+25; 85+25 | 78+22; 87+24; 80+22 |
| At 170,000 for 20 s: p99 | 37; 18; 13 | 15; 37; 13 |
| Its p99.9 | 58; 26; 23 | 23; 150; 18 |
| Plain Kestrel flat out for 6 s, thousand tx/s | 298; 298; 336 | 295; 311; 313 |

The 37 and 150 came from that run's last two seconds, which were not traced. A minute at 220,000 was not run.

**Nothing has become slower since 0.6.** In turn with `892cd5f3` it did 154, 180 and 196 thousand, against 160, 189 and 197. The waits fell from 55 s to under 1 over the six runs.

## Where the time goes
By `perf` on the whole machine, for the last 3 s of the runs flat out. Each is the median of three, in percent of the busy time. A sixth of the CPUs was idle.

| | Before | After |
|---|--:|--:|
| The load generator, three fifths of it in the kernel | 17.4 | 18.1 |
| Shards: the kernel, mostly TCP | 15.9 | 15.4 |
| Transactions and locks | 15.2 | 15.8 |
| SQL and values | 10.0 | 10.1 |
| Trees, slots and batches | 7.2 | 7.2 |
| The connection, and tokio | 5.2 | 5.1 |
| `memmove` and the rest of the C library | 4.0 | 3.9 |
| Replication | 3.5 | 3.5 |
| TLS | 2.8 | 2.8 |
| The rest of the shards' time | 12.2 | 11.7 |
| Writing and encrypting the log | 3.8 | 3.9 |
| The archive's and the feed's threads | 2.8 | 2.5 |

No function of ours has 3% of the shards' time, and no line 1%. The busiest lines are first loads from a leaf, a lock table or a slot. `memmove` has no caller with over 0.3%.
The machines have no counters of cycles or misses, so that these wait for memory is inferred from where the samples fall.

| Mean ms of a transaction, flat out | In one partition, before | After | In several, before | After |
|---|--:|--:|--:|--:|
| To and from the coordinator | 2.6 | 2.3 | 2.6 | 2.3 |
| Running, which in one partition includes the wait for a ticket | 2.1 | 2.1 | 0.2 | 0.2 |
| Prepare | | | 7.2 | 6.2 |
| Commit | 3.5 | 3.4 | 3.4 | 3.3 |
| A last agent, locks, and being held | 0.1 | 0.1 | 0.9 | 0.9 |

Those are of one run each. A hop takes about 1 ms, since it waits for a turn at each end.

| What `production` and the archive add, in instructions | A tap's 31,000 | `pay`'s 65,000 |
|---|--:|--:|
| The archive's thread, five sixths of it Zstandard | 6,500 | 15,800 |
| The feed's thread | 5,400 | 9,100 |
| Putting index entries and events in the trees of both replicas | 2,900 | 8,300 |
| Making, locking and publishing them | 4,300 | 12,600 |
| Longer records, tickets, and reading the outboxes | The rest | The rest |

So over a third of the addition is on threads that take under 3% of the machine. Those instructions run in tight loops, and cost a fraction of what a shard's do.

## Two shards are fuller than the others
Shards poll, and one with time to spare only makes more and shorter turns. So all seem busy, and [an earlier entry](live-at-the-peak.md#where-the-time-goes) took them to be alike.
[A patch](patches/shard-turns-trials.patch) times their turns. Flat out, the median shard's took 230 to 300 µs. Two stood out, which by their profiles are these:

- **The hot row's** took 475 to 1,860 µs. In its worst runs it never waited, and the hot row's median was 7 ms above the others'. That varies with what else its shard was dealt.
- **The one with the slot's consumer** took 450 to 830 µs on average, and a message that came at a random instant met a turn of 1.4 to 3.2 ms.

Each row is one binary flat out for 6 s, with waits under 1 s. The first run, with a wait of 122, did 95,000 and is left out.

| A strained shard gives up | Five shards a node: thousand tx/s | p99 | Six: thousand tx/s | p99 |
|---|---|---|---|---|
| Nothing | 196; 191; 198 | 33; 47; 47 | 189 | 51 |
| **Its backups** | 192; 204 | 39; 33 | 198; 207 | 52; 38 |
| Those, and many of its primaries | 202 | 31 | 196; 209 | 52; 34 |

Only the backups go ([`strain.rs`](../crates/replication/src/shard/strain.rs)), since they move without a pause. In one of those runs the hot row's shard was full all the same, with turns of 2.5 ms.
Moving primaries cured that in all three of its runs, and is in the patch. But each move is a new epoch that waits for open transactions, and even ordinary shards' turns differ by a factor of three.
On noisy hosts it would keep pausing partitions. It needs a rule that goes by the primaries' loads too, and gives up as [parting busy primaries](busy-tenants.md) does.

The default stays at five shards. Six were within the noise, with a longer tail, and seven did 141,000.

## The other changes

| Change | Its own gain |
|---|---|
| A slot's sender lets its shard take a turn between chunks. It had only woken itself, and tokio then runs it again first | Not shown: its shard's long turns were as long in the two runs with it |
| It no longer shrinks its buffer, for which the allocator called `madvise` | That had 1% of its shard in interrupts to other CPUs. Not timed after |
| A lone TLS record goes by `send`, not `writev`, and a client's socket has one box fewer | `vfs_writev` and `fdget_pos` had 0.9% of the shards' time. The former is gone, and `fdget` has 0.6% |
| The heights of the allocator's stacks lie side by side | `alloc` had 0.7% before, and 0.8% in another run after. None shown |
| An event's head is read, and a lone event filed, without serde | A `production` tap went from 71,870 instructions to 71,060, and `pay` from 141,490 to 140,820. The plain ones, which it does not touch, moved by +320 and −1,190 |

## What failed

| Guess, switched every half second within one run | Thousand tx/s | |
|---|--:|---|
| As it is | 178 | Turns of 350 µs, with three transactions in each |
| Larger batches keep code warm: turns of at least 400 µs, or 700 | 156; 145 | With eight in a turn, a transaction cost 109 µs of work against 110 |
| Writes to a link 500 µs apart, not 150 | 175 | Sending fell from 6% of a turn to 4, and hops grew longer |
| No spinning before a nap | 172 | |

**Fewer bytes were not built.** By the formats, of the 370 that `production` adds to `pay` on each replica, about 80 are index entries and 210 are two filed events. A participant logs its event as it prepares too, in 88.
A shorter form there would save 30. To name that copy at commit would save 55 more, but needs a new kind of change in every reader of the log. All work that goes by the byte is at most a tenth of the busy time, so by estimate both would gain under 1%.

## What stands in the way
- **300,000** needs a fifth less of everything, and the largest share that is ours is 15%, in hundreds of lines. A shard's 100 µs are about 100,000 instructions and its system calls.
  More shards do not help: with 28 in place of 20, a transaction took 125 µs of work in long turns, against 109. We take it that the 32 CPUs share 16 cores.
- **A p99 of 25 ms at 220,000** is asked at nine tenths of the capacity. At 85% of it, above, two runs of three met that for 20 s, both before and after.
  A hot row's shard fills first, since it keeps its clients and its primaries. [The disk's spells](the-spells-traced.md) are as they were.

## With guided builds

[The benchmarks](../docs/reference/benchmarks.md#07-against-06) have three rounds against 0.6. Flat out, `live` did 282 to 300 thousand, and 0.6 did 280 and 288 in its quiet rounds.
At 220,000 the p50 was 5 ms in every quiet run, and the p99 was 15 to 664. So on that machine the tail comes of stalls, and not of a standing queue. We did not trace them.
