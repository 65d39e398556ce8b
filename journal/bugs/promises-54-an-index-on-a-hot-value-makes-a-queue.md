# An index on a value from a hot row made payments queue

Closed by [groups at a last agent](../hot-groups.md), which hold the row for a round trip, but once for all who wait.

## How it showed

In `tests/faults/run neighbours --seed 14142` at c5325f7, on a crowded machine, a payment to a hot row waited 3.6 s beside the build of an index, against a control of 0.63 s (promise 54).

## Cause

It is the index, more than its build. The rig's hot payments store the hot row's new `version` in `rig_payments`, and the act indexes that column.
So the key of the index's entry depends on the hot row. A [last agent](../last-agent.md)'s second run then needs a lock that the first did not take, the attempt diverges, and the row
goes back to ordinary locks, which are held through two-phase commit. That is a known limit of the design.

In the record, hot payments fall from about 30 a second to about 8 as the index appears, and recover when it is dropped. Five clients share each row, and on that machine a commit across
partitions took 0.25 s or more, so the wait is their queue. The same payments were then run beside a finished index, with no build and no fault:

| | Payments a second | Committed by a last agent | Diverged |
|---|---|---|---|
| No index | 647 | 2,528 of 2,587 | 0 |
| The index | 244 | 302 of 977 | 972 |

Payments that met no hot row lost nothing: 757 a second without the index, and 763 with it.

Not all is explained. All payments stood still for 0.7 to 1.1 s, three times, which fits the act's three [changes of schema](schema-a-change-in-doubt-holds-up-everyone.md). After the first, eleven
that met no hot row waited for 1.2 to 2.4 s and ended together. Their rows were in unrelated partitions, so no batch of the build held them by its range. That is not traced.
Nor are the ledger's 13.2 s. It does not use the table, and waited 3.7 s with no fault and up to 6.6 s beside other acts.

## Why it stayed open

The entry's partition must have prepared before the decision, or a reader of the index could miss a commit. Its key is certain only once the hot row is locked.
So either that lock lasts for a round trip, which is the queue, or the key must be guessed. With speculation switched off, ten clients made 260 to 540 payments a second beside the index,
against 180 to 490 with it: the wasted runs are the smaller part of the loss.

## What was tried

Guessing. Once a row's attempts kept diverging, a first run read what the one before it expected to write, and its second run waited for that one to end, for two commits' time at most.
Only the second run counted, so no answer rested on a guess. An abort started a new chain of guesses from the committed row.

With ten clients on real nodes and no failures, a first version had the index cost nothing: 650 payments a second or more. In `engine`, with 128 clients and the index, in commits a round trip:

| Payments | As it is | With guesses |
|---|---|---|
| Begin at the hot row | 0.50 | 10.3 |
| Begin at a wallet | 0.50 | 3.8 |
| The same, and one in 500 fails | 0.53 | 0.53 |
| Use two hot rows | 0.14 | 0.14 |
| Share 50 wallets | 0.50 | **0.42** |
| Also make the value a unique key, as an invoice's number is | 0.46 | **0.10** |

One failure makes every later guess wrong. Those attempts fall back to locks, which makes the next guesses wrong too. Where a guessed key is unique, there were ten times as many deadlocks,
probably between its holder and the holder of the row. So it helped only payments that never fail, and made ordinary ones worse. It was undone.

Two more ways were thought through for listed-54, and not built.

- A local index does not help. Its entry is beside the payment's row, and that partition too has prepared before the value is known.
- That partition could lock a stretch of the index in a new mode, which inserters share and readers do not. The agent could then put its entry anywhere within it. That would serve an index
  that is not unique and whose partition the value does not choose, and [a ledger's times](an-indexed-clock-makes-a-hot-row-queue.md) too. The mode must be in prepared records, so it needs a new cluster version.
  An exclusive lock on the stretch would need no new mode. But then all who insert there would queue, and for an index on `(status, at)` that is everybody.

An ordered id that is drawn after the hot row queues likewise; [a fix was built and rejected](../hot-draws.md).

## Test

`hot_rows::a_hot_value_that_chooses_a_remote_key_makes_no_queue`, and the bill's `ledger-balance`. At c5325f7, 549 of 600 payments committed at the hot row without the index, and 4 with it, in four times as long.
