# Split counters

**The problem.** One thread takes about 37,000 additions a second. Kestrel's settlement row needs 88,000 on 1,000 machines.

| Option | Against |
|---|---|
| Lasting shares on several nodes, each with a part of the balance, summed by a read | Every reader, scan, lock, index, split and the feed would have to know that a row is in several places. Shares must be rebalanced near a bound, and merged. |
| Batch the claims at an aggregator | A round trip and an fsync more for each payment |
| **Short-lived shares: a prepared escrow claim, taken ahead of need and spent elsewhere** | A payment still needs the owner once a share has run out, so the owner's failover stalls them all, as before |

Only the last was built. To the owner a share is one more prepared writer, so bounds, locks, snapshots, changes of schema and splits needed no change. The jobs run on a copy of the row, by the same means
as a [last agent's](last-agent.md). The outcome lists each commit with its stamp, which is all that a snapshot or the feed needs.

Only deferred jobs go to a share, and only if they are all that their transaction has for the owner. Anything else, such as `RETURNING`, goes to the owner as before. A job that a share cannot serve is run again,
and its node then leaves that counter alone for ten seconds, or a workload that always fails there would pay twice for ever.

**One new wait.** A transaction that has prepared in a share and then waits for a lock elsewhere keeps the share open, and the counter's readers with it. Following deadlock probes through a share would not survive its failover. So such a straggler is aborted after a few commits' time, and goes to the owner.

## Measured

Only in simulation; the run on 200 machines came before shares, and needed none. With 100 nodes and nothing but 60,000 fares a second for one row, shares ran 68,000 jobs a second
while they worked off a backlog, and the owner settled 200 shares a second in their place. In Kestrel they let 500 nodes keep up, but [not 1,000](two-hundred-machines.md#a-thousand).

- **A wrong guess:** that three shares would do. Their holders then had as many callers as the owner had had.
- **A hang** (seed 9000001786): work that arrived after its own abort left an orphan in a share, which nobody would end.
- **Not mended:** beside a lossy machine in a cluster of three, with the threshold set to 4 a second, payments queued at the owner for up to 1.9 s (seed 9600006394).

## Index entries in shares

**The problem.** `production` has an index on the ledger's `(account_id, request_id)`. Its entries for the hot account are in that account's partition, so every fare had a second job there, and none went to a share.
The [first trials](overload-trials.md) declared the index local, which a user's schema would not.

| Option | Against |
|---|---|
| Make such indexes local by default | Every lookup of a merchant would ask all partitions |
| Keep one hot value's entries with their rows, and mark that at its home | It needs an online rebuild that starts by itself, and a second place to look for every reader, delete and split. It alone would spread the entries' memory too |
| **The share locks the value's range, and its outcome carries the entries** | The owner still stores them: about 35 bytes a fare |

An entry that allows duplicates ends with its row's key, so it is absent whenever the row's insert succeeds. The share therefore need not look. Readers of the range, snapshots, splits and changes of schema wait for it as for any prepared writer.

**Other writers must pass.** Some fares always go to the owner, and expiry deletes entries all the time. With plain exclusive locks each would drain every share. So they have a mode that goes with the shares' ranges.
That lets two writes of one entry arrive out of order, in both ways. `share/entries.rs` has the two rules, and each has a test and a mutant.

- Letting *every* exclusive lock pass was rejected. A block that catches a duplicate key keeps its lock on the entry, and may then delete the row. The delete would find nothing, and the share would bring the entry later. Now only an insert passes, or a lock on an entry that is there and free.
- The owner lets writers pass from the first *request* for a range. If it waited for the first grant, busy writers would keep that from ever coming.
- **A wrong turn:** the scale simulator wraps the engine, and did not pass the new question on. Shares then failed safely, and 0.3 of 300 fares a second ran in one.

Four real nodes ran 600 transactions a second with the threshold at 20. Of those 40% were fresh inserts, and 60% inserts and deletes of the same 60 rows, beside five reads of the range a second and two pauses of 1.5 s.
4,243 of 4,262 jobs sent to a share ran there, and the index equalled the table in all 15 audits.

An entry that is only in a cold file does not count as there, so its delete drains the shares. A unique index still takes each payment to the owner.

**At 200 nodes it gains CPU, and no latency.** These are simulated runs of `production`, of one seed each, with 33 µs a packet and noisy hosts. Aggregators already batch the owner's packets.

| Load | Shares | Fares' p50 / p99, ms | Owner's CPU; tunnel | Reads of the account, p50 in ms |
|---|---|--:|--:|--:|
| Fares and refunds alone, 24,200 a second | None | 46 / 116 | 51%; 56% | 182 |
| | For every fare | 51 / 119 | 31%; 65% | 164 |
| All 220,000, and a zone killed for half of the time | None | 135 / 645 | 65% | 1,039 |
| | For three fares in four | 155 / 645 | Under 56% | 1,234 |

Both served the whole load, with none failed; the books were not checked. The reads wait for cuts, of which there were under three a second, with or without shares.
A transaction in a share always needs a new ticket, which is probably its 5 ms. The owner's packets are renewals, 1,341 a second, and refunds, which do not use shares.

A job tries three shares, and one more for each range that it has shown to be wanted. A first version always tried five. That gave seed 9810052023 another history, in which a client waited 504 ms where 500 are allowed.
It queued behind two blocks of a lossy machine in turn. That wait does not depend on this change, and is not fixed.
