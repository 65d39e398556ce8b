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
