# What a block costs

**The problem.** Over PostgreSQL with a standby, TPC-C by go-tpc was last at 0.87 and `opposite-order` at 1.5. Both should reach 2. The host was too crowded to time either, so this counts.

## The counts

`shardline-bill new-order payment shuffle` sends each a statement at a time, with 128 clients. The first two have go-tpc's statements on narrower tables. The build was optimised without LTO, had the change below, and was from before the second rebuilding of the payment's path.

| | New order | Payment | `opposite-order`'s update of three bins |
|---|--:|--:|--:|
| Statements, with `BEGIN` and `COMMIT` | 20 | 9 | 6 |
| Hops in series | 89 | 36 | 32 |
| Of those, the client's own, which PostgreSQL has too | 40 | 18 | 12 |
| Syncs in series, at most | 4 | 1 | 3 |
| Messages between nodes | 125 | 23 | 26 |
| Instructions | 2,460,000 | 628,000 | 429,000 |

So a statement takes 70,000 instructions or more, and one round trip besides its client's. The other kinds of transaction were not counted.
A new order reads its items in about nine partitions, and confirms each again at the commit. By our reading that is half of its messages, and `create_reference_table('item')` would spare them.

## Rows that only seemed new

Under go-tpc 1.0.12, with 4 warehouses and 24 clients on three real nodes, a transaction had its earlier partitions [confirm again](confirming-blocks.md) 9.5 times. Alone it does so never. Reading the code gave two causes.

| Cause | Change |
|---|---|
| The gateway dated all of a branch's reads afresh at each statement, by sightings that other clients had since displaced | A block keeps its own last sighting of each participant, and dates nothing twice |
| A key counted as written whenever another in its bucket was, and there are 512 buckets | A bucket tells its latest key from the others. With 60 recent keys, under a fortieth of the rest seem new, where a ninth did. That takes 4 kB more for each partition |

The second also spares reads a wait for other rows' syncs. Each has a directed test. With both, the same run of go-tpc had 5.1 for a transaction. That is one run each, on a crowded host, and neither gain was counted by itself.
We did not trace the rest. Busy stock rows really are new, and an `INSERT` of several rows counts as a read.

## `opposite-order` is bound by its think time

Its sleeps of 1 ms probably take about 2, by the timer of `shardline bench`. A waiter already probes at once, so the one that closes a cycle of two finds it in four hops.
A throwaway model of the workload tried other policies. It had exclusive locks only, 0.25 ms for a statement, 1.5 ms for a commit, and no limit on CPU.

| Modelled tx/s | 64 clients | 128 | 256 | 512 |
|---|--:|--:|--:|--:|
| As PostgreSQL, with a `deadlock_timeout` of 5 ms (5,013 measured at 64) | 3,600 | 3,200 | 3,900 | 2,800 |
| **As now:** the oldest is served first, and the youngest is the victim (7,864 measured at 128) | 5,300 | 9,000 | 13,300 | 16,200 |
| Those who hold locks are served first | 5,400 | 9,000 | 13,100 | 16,200 |
| The victim is the one with the fewest locks | 5,300 | 7,500 | 5,000 | 3,300 |
| Both | 5,300 | 9,100 | 13,600 | 17,300 |
| A victim waits for its winner | 5,300 | 9,100 | 13,100 | 15,900 |

None is worth a change. The measured ratio of 1.5 was at 128 clients, and the model says that 256 or 512 would pass 2. [Timed](busy-tenants.md) on a noisy host, it was 1.9 at best, and on a quiet one 2.4.

## Not built

A gateway could itself update a row that its block has read `FOR UPDATE`, and send the write with the commit. That would spare 11 of a new order's 18 trips.
But its `UPDATE 1` could then rest on a row whose lock a failover has lost, which [the promises](../docs/concepts/promises.md) rule out.

## Attack

The model of confirmations reads each partition once, so it could not show either new way of dating a read. `simulator/tests/blocks/dating.rs` returns to a partition, for a key that shares its bucket.
It shows no new row beside an old one, and does without any one of four rules. One of them is easy to miss: a block's own sighting must be dated when its answer came, and not when it was asked for.
The mutants are `dated-once`, `own-sighting` and `displaced-keys`. A last agent's validation needs only that no write time is early. No bug was found.
