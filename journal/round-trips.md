# How many round trips a payment waits for

**The problem.** Between our test machines a round trip takes 1.3 ms, and the target for the slowest 1% of
cross-shard payments is 10 ms. The work on rows takes microseconds. So what counts is the number of trips
in series, and a PL/pgSQL function is written as if there were none: each statement may use the last one's
result.

**How it was measured.** `crates/sql/tests/engine/round_trips.rs` runs eight real nodes in one thread, with
650 µs on every packet and disks that sync at once. Each figure is the most, over 20 keys, from the gateway
taking the statement to its having the answer. The client's own trip is not in it. The columns were made by
switching the techniques off in the code, and each adds one to the last.

| | A message a statement | Calls sent whole | Results assumed | Home by need, reads ahead | Prepare with the last call |
|---|---|---|---|---|---|
| `tap` (1 shard) | 2 | 2 | 2 | 2 | 2 |
| `pay` (3) | 6 | 6 | **4** | 4 | 4 |
| `transfer` (2) | 6 | **5** | **4** | 4 | 4 |
| `group_fare` (5) | 10 | **8** | **4** | 4 | 4 |
| `refund` (3) | 7 | **6** | **5** | 5 | **4** |
| Credit an account, then return a wallet's balance | 6 | **5** | 5 | **4** | 4 |
| An `UPDATE` and an `INSERT` in one message | 5 | 5 | **4** | 4 | 4 |
| A function that reads four wallets | 7 | 7 | 7 | **5** | 5 |

Four is the floor for two-phase commit with backups: to the home, the prepare, its backup, the home's backup.

**Calls sent whole.** All of a function's statements are planned when it is first called. If they name one
partition between them, by its arguments, then a call of it is one message (`plan/footprint.rs`).

**Results assumed.** A write or a call whose result is unused, or only counted, is not sent until the prepare.
The function goes on as if it had found one row and raised nothing. If that proves wrong the transaction is
run again without assuming, so every error and every `NOT FOUND` comes from a run that waited
(`execute/gather.rs`). Three things had to be added to that idea:

- *It can be wrong every time*, as in "update, and insert if not found". Each statement keeps a credit: one
  up for a usual result, eight down for another. Without it, 95 of 100 such calls ran twice; with it, one.
- *A loop that runs until a write finds nothing would never end.* A transaction assumes at most 64 results.
- *A handler must see the errors of its own block.* Nothing is assumed inside one.

**Home by need.** The first design took the partition of the first row touched. That costs a trip if the first
statement could have been deferred and the second cannot, and it sends every payment that begins by crediting
the hot account to that account's node. Now the home is where the first answer is needed; failing that, the
first ordinary write; and an escrow update only if there is nothing else.

**Reads ahead.** A function's opening reads, if they depend only on its arguments, are sent together
(`plpgsql/ahead.rs`). It is done only for two or more remote reads. With one there is no trip to gain, and
the usual way of avoiding deadlocks, locking two rows in a fixed order, would be undone.

**Prepare with the last call.** A refund returns a balance from another shard, so that call cannot be deferred.
But nothing follows it. Proving that from the text would miss the cases where what follows happens to be at
the home, so it is learnt like the credit above, and a wrong guess only prepares twice. Refunds are 3 in 35
of the cross-shard payments, so they alone would have set the p99.

The first version of this failed 20 of the simulator's first 2,612 seeds. A transaction that had prepared early
and then written nothing still saved a decision, and with it a large reply that nothing cleared away. It now
ends as a read does.

## A fifth trip that was not worth removing

With the client's own, a payment is five trips. If its gateway coordinates it, and sends the wallet's work out with all the
other prepares, it is four. That needs a function's result to be promised rather than awaited, and a rule for when a node can
afford one more prepare. Before building those we forced it, on Kestrel's functions rewritten to touch the wallet last.

| Cross-shard p50 / p99, ms | At the wallet | At the gateway |
|---|---|---|
| 12 machines, in turn | 16.4 / 50.9, 13.6 / 29.7, 13.3 / 30.1 | 12.7 / 29.6, 15.3 / 36.6, 17.0 / 48.9 |
| The same p50 over that run's taps', which removes the hosts' noise | 1.97, 1.93, 1.95 | 1.76, 1.88, 1.87 |
| 16 nodes on one machine, 20,000 tx/s | 3.9 / 10.4 | 3.7 / 9.2 |
| Flat out, 256 clients | 4.8 / 8.2 | 4.6 / 8.0 |

We had expected 17%, and got 4 to 6. It waits for the slowest of three prepares instead of two, and refunds gain nothing.
The trial was a few lines and was never on main.

Two more ways were not tried. Backups could vote and answer straight to the home and the gateway, which saves one trip and
adds a third to the packets. And the home could save its record while the others prepare, and answer when all have, which saves
a trip and a sync. But then the client hears before there is a decision, and the design asks for one first.

## What is still serial

- A read over several partitions takes five trips, since its confirmations come after it and the home's after those.
- The reads of a pipeline, and the two sides of a join on different keys, are sent one after another.
- A `WITH` that changes one table twice waits for each part, and takes no escrow locks.
- In `BEGIN … COMMIT` nothing is assumed, because the client sees each result.
