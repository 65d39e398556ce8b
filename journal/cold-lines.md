# Cold lines

## The problem

A three-shard `pay` took 103,000 instructions without LTO, of which `transaction`, `store` and `replication` had 60,500. They were to lose 20,000, and 6,000 of a tap's 21,800. On real nodes they had 46% of the user time.

**Both targets are missed: `pay` lost 1,900 and a tap 370.** The work went to cache misses, since the busiest instructions on real nodes were nearly all loads: 10% of user time in the trees, 3% in the slots and 2% in hash tables.

## The result

User time fell by about 4%, and is still twice the target of 25 µs. This is Kestrel with a million riders, flat out on four nodes and 32 cores, in release builds without a profile.
The CPUs waited for their host for 13 and 15 s in the first two of six runs, and under 2 s in the others. The books were right after each.

| | `f37e5d51` | `10f13156` |
|---|---|---|
| User µs by `scripts/compare`, which runs both in turn | 58.0; 57.2; 54.4; 54.9; 53.8; 52.6 | 55.2; 55.0; 52.2; 53.1; 50.9; 50.8 |
| By `scripts/measure`, for 5 s | 52; 51; 51 | 52; 50; 49 |
| Thousands of tx/s then | 288; 297; 297 | 286; 302; 307 |

## How it was measured

Two profiles of one build differed by more than any change gained. So [a patch](patches/prefetch-trials.patch) draws each switch at random every 25 ms, alike on all nodes, and a regression gives each one's effect on the CPU time
of the shards' turns, for a request. Turns leave out the connections. That was Kestrel with 500,000 riders, on three nodes of two shards, on a crowded host. The standard error is about 0.5%, and switches that did nothing scored up to 0.9%.

| Each by itself | Time in turns | Kept |
|---|--:|---|
| A backup descends to its rows side by side, against no prefetching at all | −4.7% | Yes |
| It applies 32 records at a time, not 8. Up to 0.8% of this is work that moves to the next setting | −1.9% | As 16 |
| 64, not 32 | −0.6% | No |
| An attempt, participant, step or branch is prefetched whole when its message comes | −1.6%; −1.5% | Yes |
| A row's leaf is prefetched before its lock is taken, for 420 instructions a `pay` | −1.1%; −0.7% | No |
| A pass over a turn's packets prefetches their attempts, branches, writes and locks | +0.4% | No |
| That pass also prefetches their leaves | +0.1% | No |
| Prefetching a reply's slot, and a key's time of writing | +0.3% | No |
| Prefetching the row in the table that followed this one last time | +0.6% | No |
| Prefetching a task's future; the end of the log's tail; 900 bytes of a leaf, not 500 | 0; −0.4%; −0.8% | No |
| Steps begin before requests, so that each kind's code stays warm | −0.4% | No |
| An unrolled binary search | +0.9% | No |

With groups of 32 the bill's partitions were all in the same phase, and a tap counted up to 4.5 writes of rows for its 4. Sixteen should have two thirds of the gain; that was not timed.

## Layouts

These cannot be switched in a running node, and were measured only together, by callgrind's model of the cache. With 2 MB a `pay` fell from 640 misses of data to 550, and with 1 MB from 1,120 to 1,040.

- **Tables chain their entries, and reuse the place that was freed last.** With open addressing a partition's few branches wandered over 12 lines, and their lock lists over 64. Decisions and a gateway's requests are now such tables too. An insertion takes about 30 more instructions.
- **A shard's partitions share one pool of branches.**
- **A slot of up to 62 bytes lies in its cell,** which is one line. A commit that knows its rows to be staged no longer reads its slot.

A backup now parses a record once, not twice, which is about 1,000 of the instructions. Inline ops and lists of participants spare `pay` five allocations, but hardly any instructions, since more is copied.
Decoding a packet's header lazily gained nothing, and was taken back. With `production`, the bytes allocated rose by 2 to 3% over the same commits, which include others; the cause was not traced.

## What statistics cost

Commit 7408e0f6, which keeps statistics of statements, took a tap from 49,400 instructions to 50,300 (1.9%), `pay` from 101,450 to 102,750 (1.3%), and a read from 31,100 to 31,500 (1.2%).

## What is left

- **A primary's first descent to each row** is over 4% of user time. It could overlap as a backup's does, if a request or a step named its keys before it ran. Only the engine knows them.
- **Code.** The same model has 6,100 misses of a 32 kB instruction cache in a `pay`, one in 17 instructions. No prefetch helps there.
- The instructions are flat: no function has 4% of these crates'. By estimate, encoding a run once for both log and wire would gain 400, a claim without a second descent 330, and a branch that knows its slot 330.
  A third cannot go without fewer records and messages, which means another protocol.
