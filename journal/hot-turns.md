# Hot turns

**The problem.** [Turns to draw](turns-to-draw.md) sent payments that add to a busy account and take a serial id into [groups](hot-groups.md), and a group held the account alone.
So [one open block that had added to it stopped them all](bugs/an-open-addition-stops-every-payment.md), and then the plain additions too, which had joined the same queue.

## Options

| Option | Verdict |
|---|---|
| Give the members back to take turns, beside such a block | One commit in several round trips, where 0.6 made 28 in each. It is what the rare shapes below get |
| Keep the row hot, and let a group take it in escrow when all its members only add | Each first run would still skip the row's lock, so a lender could not vote with claims. Two hot accounts would stall as before |
| **The turn is what is hot, and the row is not** | Chosen. A first run takes its escrow locks as in 0.6, and skips only the turn. Members share the turn in their queue's mode, and another partition lends it like a row. No message changes |

What was new is only a member's addition at the agent. It claims in the real lock table, the group commits the sum of the deltas, and its event is filed with the row as the members ahead leave it.

## What else it needed

- **Payments that need the row after all,** to read the balance or search the ledger. They diverge, retry without escrow, and make the row hot. An addition keeps it so only for 10 s after such a retry.
- **A row that is hot for another reason.** An addition does not speculate on it beside an idle block, and one that already waits for the row leaves the queue.
  **A wrong guess:** that a retry without escrow could simply take an escrow lock there. Readings of the clock rely on its having none. It diverges again instead, and then locks.
- **Deadlocks at turns.** One-shot transfers between two accounts deadlock until both turns are hot. That had made additions to both rows exclusive for 10 s, so that the open block stopped them again. Now only a victim that cannot speculate does so.
- **Two ids for each payment.** A group's first trip asked for one number a member, so `wallet` made 6,560 trips for 2,230 groups. A queue now remembers how many its last group's members drew: 118 trips for 111 groups in the test.
  A member that has come for a turn also skips the run by itself, which would only stop at the draw.

A mutant in which members took the turn only as `Exists` survived 300 seeds, and was dropped. That mode still keeps out blocks and loans, and the queue orders the members, so it removed no rule.

## Numbers

Commits a round trip in the nodes' own time, by `engine/hot_turns.rs`: four nodes and 128 clients. The block has added to both busy accounts. Beside it, every shape made **0** before.

| A function that | 0.6 | Before | Now | Beside the open block |
|---|--:|--:|--:|--:|
| Adds to one account, and inserts with a serial id | 28.5 | 26.6 | 25.8 | 25.8 |
| First also debits a wallet | 22.3 | 11.4 | 16.8 | 17.2 |
| Debits the wallet last | | 9.2 | 9.2 | 10.0 |
| Has its entry beside the account, with a foreign key | | 42.4 | 43.3 | 42.4 |
| First reads another column of the account | | 26.6 | 26.6 | 26.6 |
| Takes an id only half of the time | | 31.6 | 37.2 | 37.2 |
| Moves money between two busy accounts, either way, and then takes two ids | | | 12.3 | 14.4 |
| Posts to one busy account, with an id, and then to another | | 5.0 | 7.5 | 0.2 |
| The same, either way | | 5.6 | 8.5 | 0.1 |
| Goes on to read the balance; to search the ledger | | 42.5; 21.6 | 42.5; 21.6 | They wait, as they must |

The figures for 0.6 are those of [the earlier entry](turns-to-draw.md#what-it-costs). In the seventh row, the block was the victim of a deadlock before.
With the hot turn alone, and three trips for two ids, the seventh to ninth rows made 6.7, 5.0 and 5.6.

On three or four real nodes, with 128 clients, on a host with a load of 180. So only large differences count. These are transactions a second, with the hot turn but before the change of trips.

| | 0.6 | Before | Now |
|---|--:|--:|--:|
| `scripts/idioms/run pay`, two runs | 9,672; 11,432 | 6,636; 6,329 | 6,762; 7,461 |
| `pay-returning` | 7,875; 7,159 | 6,476; 7,835 | 6,399; 7,374 |
| `scripts/measure --nodes 3 --cores 1 wallet` | 3,254 | 1,008 | 1,817 |
| Its user CPU for a transaction, in µs | 536 | 1,722 | 959 |

A second run of `wallet`, for its counts, made 914. Nearly every payment committed in a group at its first try.

## What is left

**Both are still slower than in 0.6.** An ordered payment runs twice, and waits for its group's turn and trips. In `wallet` it also fetches read sets from about six partitions. 0.6 did none of that, and gave no order.

A function that draws between two additions stops at the draw in its first run. So the second account is a late key, which a group can lock only alone, and beside the block it made 0.2 and 0.1.
We tried having first runs go on past the draw once such a retry had fallen back to locks. That gave 0.1 again: the transactions that still locked deadlocked with the loans, 875 times, and each victim locked in turn.
Now they go on past it from the first divergence, and that retry keeps its escrow locks, so nobody falls back. The two shapes make 10.2 and 8.8 beside the block.
Where the CPU is the limit, as for a debug build on a crowded host, the rate is still halved: each payment then prepares a loan, and wastes a draw. A group that locked late keys in escrow would spare both.
