# Turns to draw

**The problem.** Payments that add to an account and then take a serial id shared the account's escrow lock. So they committed out of the order of their ids,
and [a reader that followed the ids](bugs/a-reader-by-id-misses-entries.md) missed one entry in ten. In PostgreSQL it misses none. Such a reader shows nothing to the writers, so they must always keep the order.

## Options

| Option | Verdict |
|---|---|
| Make the escrow lock exclusive before every draw | Any two blocks that have both added would deadlock, and this is the most ordinary block there is |
| Take no escrow lock where the plan shows a later draw | A block's later statements are unknown. And a function would lose escrow on the rows that it adds to after the draw |
| Let them draw freely, and order their commits by id | A holder that has not yet told its id must be waited for, or else aborted. It needs a new message and new deadlocks to find |
| Have the reader wait for open transactions with lower ids | Their entries may not be written yet, so the reader's partition knows nothing of them |
| **A second, exclusive lock for each row, taken before the draw** | Chosen. Nobody upgrades, so holders do not deadlock. Those that draw nothing still share the row |

Only the first was ever built, for [ledgers that search](bugs/an-addition-lets-a-ledger-interleave.md). The others were rejected by argument.

## What the turn needed

- **One order.** A block takes its turns a partition at a time, by number and then by key. [Amendments](amendments.md) took theirs all at once, and deadlocked. A whole transaction does take them at once, with its deferred jobs, since it can be run again unseen.
  **A wrong guess:** that this order was enough. A block that draws between two additions has its turns in the order of those. Beside blocks that drew last, 2 of 919 got `40P01`, though all added in one order.
  So a block that is in a deadlock gives back the turns that it has just taken, and waits without them.
- **Groups.** A turn that is held through two-phase commit allows one commit in two round trips. So a whole transaction that waits for a turn counts as a conflict. At first that made its row hot, and the payments committed in groups that held the row alone.
  Now [the turn itself is hot](hot-turns.md).
- **A member's other accounts.** Its first run takes their turns before it leaves the draw to the group. If the real run draws under an escrow lock that has no turn, it is given back.
- **Blocks that go on to read the account** would wait for the other holders, who wait for the turn. The first such block makes additions to that row exclusive, for as long as more follow.
- `txid_current()` and cached sequences take no turn. PostgreSQL does not order them by a row's lock either.

## What it costs

Commits a round trip in the nodes' own time, by the rig of `engine/hot_rows.rs`: four nodes and 128 clients. Nothing was timed on real nodes.

| A function that | Before | After |
|---|--:|--:|
| Adds to one account, and inserts with a serial id (`pay` in `scripts/idioms`) | 28.5 | 25.8 |
| First also debits a wallet | 22.3 | 12.4 |

`pay-returning` takes no escrow lock, and so no turn. Its path has not changed.

A block of that shape now holds the turn from its draw to its commit, so blocks on one account commit one at a time, as in PostgreSQL. Each such block also makes one more round trip for each partition that it has written to.

## What is left

A block that locks some row between its addition and its draw can deadlock with one that locks the same row after its draw. In PostgreSQL the account's lock keeps the two apart.
If the victim was a block that was waiting for the turn, additions to that row are exclusive for the next 10 s.

Blocks that post to two accounts in opposite orders deadlock, as in PostgreSQL, and 0.6 committed them all. No scheme that keeps the order can: one draws 1 for the first account and 3 for the second, and the other draws 2 for the second and 4 for the first.
The first account then needs one to commit first, and the second account the other. Only a commit of both at once would serve, and two clients do not ask for that.
