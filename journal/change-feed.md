# The change feed

**Problem.** Rows live in memory, and nothing could carry them out before they expire. There is no single log to decode:
each partition has its own, and none of them says where a transaction comes in the serial order.

## From a write to a subscriber

**What is captured.** The SQL layer publishes an event as it writes each row, and the transaction layer files it in the partition's outbox.

| Option | Against |
|---|---|
| The commit records the net change of each key in a captured space | Tried first, on paper. It loses the order within a transaction, so a swap of two unique values through a spare one would stop a subscriber for good. A rewrite's copies look like inserts, and `TRUNCATE` like a rewrite. Telling them apart took a marker in the schema and a refusal. |
| Triggers that fill an outbox table | They make escrow locks exclusive, and a table has no order of commits |
| **Events, written by the statement** | An insert's bytes travel twice to its partition |

Within a transaction, events are ordered by a counter that the coordinator draws for each write and for each job that it sends on.
A database without publications draws nothing, and pays one byte in each job.

**The schema at a position.** A consumer may be behind any number of changes of schema.

| Option | Against |
|---|---|
| Each event describes its table | Far bigger than the row |
| A slot stores the schema at its position | Moving a slot would mean decoding, and rewriting that copy |
| **Changes of schema are events too,** with the catalog's rows before and after | A consumer that starts reads the system partition's outbox once, to undo them |

That needs a history without gaps. So it is kept from the first publication on, even if there is later none.

**Slots** are rows in the system partition, so an acknowledgement changes no schema. One consumer at a time is an
[advisory lock](advisory-locks.md), which already knew how to outlive a failover and to be taken from a dead node.

**Sharing.** Giving each slot some partitions would break a row's order when its partition splits, and `CREATE SUBSCRIPTION` has
no way to ask for it. A row filter on `shardline_share` needs nothing new: the first copy, `pg_dump` and backups all know row filters.
The reader recognizes it and has the partitions apply it. Each reader still polls every partition.

**LSNs.** The plain choice is a commit's timestamp for all of its messages. But Debezium resumes in the middle of a transaction by the LSN
of the last row that it stored, and could not tell the rest from that one. So rows get LSNs of their own (`feed/lsn.rs`), and its test stops the engine
within a transaction of 9,000 rows.

**Expiry.** Rows have no timestamps. So a sweep notes its partition's clock with the rows that it finds, and a later sweep deletes those that are
unchanged once the slots have passed that. Comparing the expiry time with the slots' position would have been simpler, and wrong for a row
that is written already expired. A lost slot holds nothing back, or a dead consumer would in the end fill the memory and stop payments.

## The order of commits

| Option | Against |
|---|---|
| Take a [cut](snapshot-cuts.md) every 100 ms, and sort the commits between two | It pauses payments for as long as anybody listens, and gives no position that two slots agree on |
| A sequencer | A node on the path of every commit |
| **Hybrid logical clocks, and a resolved timestamp for each partition,** as in CockroachDB | Eight bytes in each vote. Unrelated commits are in real-time order only as far as the clocks follow each other |

Votes carry clocks and outcomes carry the timestamp, so conflicts are in order however wrong a clock is. A cut's stamps became the same clock, which removed its counter, and gives a slot's snapshot its position.

**Where events wait.** Among the partition's rows, where failovers and moves carry them for nothing. So a stalled consumer costs memory as well as log, up to a limit. Keeping the log instead would have tied the log's trimming on two nodes to one consumer.

**Additions as values.** Outcomes arrive out of order, so the value that an addition met is not its value in timestamp order. Correcting the later ones at each commit would cost the hot row hundreds of writes. So the reader does it, from the order of arrival.
We forgot lent rows, whose values only their last agent knows, and the first seed found it.

## Measured

The aim was 50,000 tx/s for 15 minutes, with flat memory and disk, a lag under a second at p99, and the payments' p99 within 1.2 times the usual.
**That rate was not reached, and the ratio was not shown.** The only host was shared, with a load average of 45 to 120 on 32 cores.

Two clusters of four nodes (release build, no profile) ran `kestrel-expiring` side by side at 10,000 tx/s for 15 minutes. One published both
ledgers with `publish_expiry = false`, to [one consumer](../crates/client/examples/follow.rs). Neither failed a payment, and both had right books.

| | No feed | Feed |
|---|---:|---:|
| A node's memory from the third minute on, MB | 106 to 115 | 112 to 131, and 162 to 173 on the consumer's node |
| A node's disk, MB | 129 to 193 | 177 to 193 |
| CPU of all nodes, s | 1,850 | 1,973 |
| Payments' p50, ms | 8.5 | 10.9 |
| Median of each second's p99, ms | 30 | 39 |
| p99 of the whole run, ms | 3,064 | 4,162 |
| Payments over 200 ms | 7% | 21% |
| Lag at p50, p99 and worst, ms | | 80, 221, 1,141 |

Both stalled whenever the host did, and the one with the feed took longer to catch up.

Ten nodes with two slots were then offered 50,000 tx/s for 15 minutes, from 1,536 connections. They averaged 45,000, with none failed and right books,
but were saturated nearly throughout, between 21,000 and 89,000 a second as the host allowed. **There the feed did not keep up.** While a slot carried
under 25,000 tx/s its lag was mostly below a second at p99. At 30,000 to 40,000 it fell behind, by up to 40 s, and a node's memory grew from about 200 MB to
between 400 and 560. The likely cause is that the reader is a long task, which gives way to payments on a saturated node, and that it does not fetch while it decodes.
That was not confirmed.

With a stopped consumer, 5,000 tx/s and `--memory-limit 250MiB`, the slot was lost within a minute. No payment failed, a node's memory
peaked at 187 MB, and expiry went on.
