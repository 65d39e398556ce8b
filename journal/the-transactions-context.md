# The transaction's context

## The problem

The transaction crate spent about 29,000 instructions on a tap and 85,000 on a `pay`, where [the plan](the-payments-path.md) allows 7,000 and 26,000.
A lock cost about 2,500 to take and free, through three nested futures. Coding ten messages cost 16,000. Every vote built a read set for a last agent that hardly ever came.

**It now spends 11,100 and 40,800, so the budget is missed by 60%.** Of `pay`'s, 5,800 encode its records, which the plan counts elsewhere.

## Counting

These are counts of `shardline-bill` without LTO, which are 5 to 13% above those of `make count`. Other stages were rebuilt at the same time, so the totals say little. Callgrind kept call chains apart, and each instruction was
charged to the nearest frame of ours. So the allocator, `memcpy` and serde count for their callers, and trees and packets do not count. The gateway is left out. The first two rows were worked back from the totals, and all are from before backups voted directly.

| Change, each on top of the last | Tap | `pay` | `hot-pay` | `hot-transfer` |
|---|--:|--:|--:|--:|
| Before | 29,100 | 85,200 | | |
| Locks in a slab, padded keys, the row handle | 21,400 | 71,600 | | |
| A barrier sends the vote or answer; rare waits are boxed apart | 18,800 | 63,000 | | |
| Compact messages, and no read sets. This also has SQL's move to row handles | 14,700 | 47,000 | | |
| The entry in use is at the front of its map | 13,800 | 47,300 | | |
| Handlers take messages in parts; primaries by index; barriers in a queue | 12,800 | 41,100 | 43,400 | 61,800 |
| (Numbered slots, which move work here from the trees) | 13,400 | 44,000 | 46,200 | 64,800 |
| A key is hashed once; holders in a line. This also has the feed's tickets | 12,500 | 42,500 | 43,300 | 62,700 |
| The decision is one synchronous step. This also has SQL's named pieces | 11,100 | 40,800 | 41,600 | 61,100 |

By the profiles of the fourth row, the encoding gained `pay` about 10,000, and the read sets 3,000 here and 2,000 in the trees. The last two cases are new: every payment meets on one row, in escrow or through a last agent.
`BEGIN … COMMIT` uses the same locks, steps and encoding, but has no case, so its gain is unmeasured. Nothing was timed.

## What was built

**Locks.** An entry is in a slab, and its owner keeps the place, so freeing it looks nothing up. A key of up to 27 bytes is padded to a fixed size and carries its hash. A free lock takes about 480 instructions and 110 to free,
against the 200 that were hoped for. The table is a third of that. The rest checks that the branch is alive, has no deferred job, meets no hot row and goes by the current schema.
A hot row's holders are a queue with gaps, since they leave in about the order that they came. That took its surcharge from 2,200 to 800.

**Steps and answers.** A task ends when it has appended its record. The vote, or the client's answer, then waits with the barrier as plain data. A coordinator's task still sleeps once, for its votes:
it has the job and the count of retries, and any vote may send it round again. Tasks that are under way run before new ones, which are passed over at most eight times.

**Messages.** Since cluster version 4, the usual forms of six messages have a second encoding, with their fields of fixed width first. Anything else, and whatever goes through a relay or an aggregator, is still postcard's.
A test checks that both decode to the same message. A job's bytes are still copied out of the packet, since the engine owns its job.

**Read sets.** A coordinator asks for one only if another of the attempt's partitions has speculated lately, or the attempt is a retry. If it guesses wrong it asks the prepared branch afterwards, which costs a round trip and no sync.
A partition with one hot row makes every payment that touches it pay as before.

## Wrong guesses

- **Keeping the entry in use at the front** gained a tap 900 and cost `pay` 200. A `pay` changes attempt or partition with nearly every message, and each change moves two entries. It paid only once primaries were found by index.
- **The first hash** multiplied twice, and put 512 keys with a counter at offset 18 into 227 of 512 buckets. It now multiplies three times.
- **Trimming slabs at every tidying** freed what the next burst allocated again, for over 100 instructions a payment. They are trimmed every ten seconds, and after a big transaction.
- **Smaller futures** were expected to gain most, and gained less than either the messages or the locks.

## Not built

These are estimates from the profiles.

| Option | It would gain `pay` | Why not |
|---|--:|---|
| The write set in an arena, as it is logged | 300 | Bulk loads, events and 0.3's format need the present form too, so there would be two |
| The lock's place in the row handle | 200 | With the hash in the key, a write finds its lock in 100 |
| Pools of attempts, steps and tasks | 400 | The allocator takes 65 for a box, there and back, and a pool takes 25 |
| No encoding to the same shard | 600 with four shards | It falls with their number, and must keep its order among replication's messages |
| Outcomes in batches | 0 to 800 | A turn seldom has two for one shard. Acknowledgements and forgetting were batched already |

## What is left

In `pay`: 17,900 in the protocol's own steps, 7,300 in messages, 6,100 in locks and writes, 5,800 in records, 2,400 in maps and 1,300 in tasks and turns. No function has over 6%.

The attempt and its branch are still two boxes, of about 370 and 650 bytes, behind one `RefCell`. Reaching either takes 35 to 50 instructions, since it must be checked that the term, the branch and the task are still the same.
A `pay` does that some eighty times, by estimate. A handle that is a pointer would need each branch in a cell of its own, apart from the locks and rows that nearly every use needs too.
Beyond that, the budget needs fewer checks, not cheaper ones: one word of flags in each partition that says that no snapshot, schema change, hot row, share or move concerns it.
