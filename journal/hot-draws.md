# Draws after a hot row

**The problem.** With [ordered sequences](ordered-sequences.md), a transaction that used a hot row and then drew an id was run again with real locks. It fell to 0.21 commits a round trip.
And every draw took four hops.

**The first was later solved by [groups](hot-groups.md),** which accept the difference from PostgreSQL that is described below. Here only the second was. The queue below gave 19.5, but lets a client see an order that PostgreSQL cannot show. It is kept as [a patch](patches/draws-in-place.patch), which is of an earlier tree.

## A queue at the last agent: not merged

The id may be a key on another shard, so the first run needs it. The coordinator asks the hot row's partition (`Op::DrawInPlace`). That gives the branch a *place*, and joins its shard's next trip in the same
instant, so numbers ascend along the queue. It is then the last agent, and runs the branches in that order.

Safety rests on one rule: **when a branch releases its locks, every conflicting place is lost, except those behind its own.** A run whose place is lost is retried, and draws again. To do it at the release covers
every way of getting a lock, and `FOR UPDATE` with no write. Waiting for one's turn is only for speed, so the timeout that evicts a late place affects no answer. A dead coordinator costs the row one `commit_time`:
15 ms and 8 round trips.

| Option | Verdict |
|---|---|
| A place is a lock, in a new mode | Nobody would overtake. But it must be revocable, and each run must upgrade past the others. Not built. |
| Lend the counter to the agent, and revoke that at any other draw | Every draw would fall inside its lock in real time. But a sequence is shared with the cold accounts, so it would always be revoked. Not built. |
| **Places that block nothing** | Chosen. |

**What the sketch had missed:**

- The one ahead can read a later id after its own draw, and store it in the hot row. The next would read that, and then "draw" a lower one. So a run that finds an existing row under a lock from after its
  draw, or draws again, ends the places behind it. The other branches are told which locks came first (`Op::MarkDraw`), and their read sets say so.
- The second run may lock a row before the draw that the first locked after it, or never. It may not then use the number.
- Reference rows come with the catalog, so a later catalog loses the place.
- A transaction that draws nothing would overtake all who have. It now takes a place at the end when it reaches the agent.

Shapes that cannot keep a place would waste a number each. A row counts such waste, and gives no places while that is above one for 32 writes.

**A wrong guess.** A branch waits for a real holder before it takes a place. At first it gave up after eight holders, and locked. Runs that drew nothing used up the eight at once, and each locker then kept
the others out: 0.70 commits a round trip. With a limit in time (`yielding_limit`) it is 19.3.

**What batching costs.** A number is taken before the earlier holders have committed. Both halves of the promise hold, and nobody reads an id and then draws a lower one. But a client can draw, then see in a snapshot that
one holder has not committed, and later find that the next holder's id is below its own. In PostgreSQL it could not. That a row is absent can give the same hint. We see no batch without this, short of lending the counter.

Could it be made sound? An id that is a key elsewhere must be known before the prepare. So in any batch, a holder draws before the one ahead of it has locked its own entry, and nobody may see that one as unfinished from then on.

| Who could see it | Remedy |
|---|---|
| One who locks the hot row | The rule above |
| A snapshot | A cut ends all places. That is simple |
| One who reads where the entry will go, before its prepare arrives | None that we found. The entry's partition would have to tell that no such read has followed the draw. The reader's own draw came by way of its client, so no clock on our packets orders them; it would take a ticket, and a mark for every read |

To end the places at any outside draw would be sound too, but the cold accounts share the sequence and draw all the time. So such a transaction still takes real locks, and `CACHE` is the way to speed.

## Ask both replicas at once

A trip sends `Body::Draw` to the primary, and beside it asks the backup for its epoch, on a [proven link](confirming-blocks.md). That is two hops, with as many messages.
A primary in another epoch confirms for itself. If the backup is late, the asker has the primary confirm its term, and keeps the numbers. The first version drew again in those cases, and a test found the gap.

**Found by a second reading:** a deposed primary is told "abort" of a commit that its successor has acknowledged, [as for a read](bugs/an-attested-read-misses-a-forgotten-commit.md). If that commit closed the counter, a late draw would repeat a number of the
counter that replaced it. So an attested draw also waits for the primary's last abort to be durable. Its test passed at first without that rule, since an idle counter lowers its ceiling and must then log.

## Numbers

Commits a round trip, in the nodes' own time, by the rig of `engine/hot_rows.rs`: four nodes and 128 clients. Nothing was timed on real nodes, and no instructions were counted.

| Places alone: the counter is on the agent's node | |
|---|---:|
| A wallet, a hot row, and an insert with a serial id (0.21 before) | 19.5 |
| The same with the draw first | 22.4 |
| A wallet and a hot row, with no draw or entry | 35.2 |
| Half of the row's transactions draw nothing | 19.3 |
| A hot row and the insert | 22.3 |
| The same, 20 round trips after a block has overtaken the queue | 21.8 |
| Still locked: two draws; an existing row after the draw; a key from the hot value before it; two hot rows | 0.23; 0.31; 0.31; 0.18 |

| Both replicas, alone: the counter is on another node | Without | With |
|---|---:|---:|
| An insert with a serial id, one client | 0.24 | 0.31 |
| The same, 128 clients (40.5 with no draw) | 21.4 | 31.1 |
| A wallet, a hot row and the insert | 18.0 | 23.1 |

It gains nothing on the counter's own node, where a trip was two hops already.

## Tests

Those of places are in the patch. The mutants `draw-attested` and `draw-after-abort` guard what was merged.

- `simulator/tests/places.rs` is the model: one row, three transactions, and eviction at any time. It breaks without each of five rules. It has no second path for a run, no catalog and no replicas.
- Seeds from 2,500,000,000 post to two hot ledgers, and `Step::Carry` passes one's number to the other. 100 of them took 23,000 places, lost 3,100 and evicted 950.
- Seeds catch five mutants `place-*`. Directed tests in `transaction/src/tests` catch three more, and `draw-attested`. `place-not-validated` needs 269 seeds.
- No test or mutant aims at the rule about catalogs, or at a branch that duplicated messages make again. The checker has run only without the queue.

## Attack

Asking both replicas had no model. `simulator/tests/blocks/draws.rs` now has three draws, a closing and a failover. It keeps the promise, and breaks it without any one of four rules:
the backup's word, the durable ceiling, the wait for the last abort, and the comparison of terms. The last of those and the proven link had no mutants, and now have `draw-same-term` and `draw-link`. No bug was found.
