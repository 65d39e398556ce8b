# An addition did not keep others out of a ledger

## How it showed
A payment adds to its account, and inserts an entry whose trigger reads the one with the highest id. With 24 clients on one account, 11 of 283 blocks and 10 of 670 whole transactions
followed the same entry as another.

## Cause
The addition takes an escrow lock, as even `SET n = n` does. So one payment could draw 5, and another draw 6 and commit. The first then read entry 6, and stored its successor as 5.
A ledger that reads before it draws is safe, since the read locks its range. A plain subquery in `VALUES` is read first.

## Options
The last was built first. The third backs it up, for the tables that could hold the numbers.

| Option | Verdict |
|---|---|
| Exclusive locks before every ordered draw | Right in all cases, but no payment with a serial id could use escrow. |
| Draw again after the read | A trigger may have used the id, as in `WHERE id < NEW.id`. |
| `40001` for any search after a draw, if the row had another holder | It fails the common block that adds to a count, inserts, and lists. |
| **Upgrade before the draw, if the statement goes on to search a table that it inserts into** | Other payments are as before. |

## Fix
The planner recognizes such a statement, with its functions and triggers. Its draws first have every branch make its escrow locks exclusive.
Two holders that both upgrade deadlock. So the row's primary gives later additions an exclusive lock at once, until no such ledger has used the row for 10 s.

## Tests
`an_addition_keeps_others_out_of_a_ledger_that_draws_and_then_reads` and `only_such_a_ledger_makes_later_additions_queue`. The simulator does not use the op.

## Cost
One run of 4 s each, with 24 clients and three nodes of a dev build on a crowded host.

| Commits | Before | After |
|---|---|---|
| One account, blocks | 283, 11 wrong | 267, and one `40P01` |
| One account, sent whole | 670, 10 wrong | 449 |
| One shared row, then each client's own ledger, blocks | 1,836 | **378**, and one `40P01` |
| The same, sent whole | 3,430 | **438** |

Nothing tells a fee's row from an account's, so they queue for both, as in PostgreSQL.

## Attack
Planning missed a search in a later statement or in `EXECUTE`, and nothing was upgraded before `cluster finalize`. By reading, it also missed a draw in a call's
arguments, a loop that searches above its draw, and a number stored by `UPDATE`. It sent upgrades for transactions that add to nothing.

So a transaction now notes, as it runs, what it draws after an addition and what it then searches. If it writes that table, or the sequence numbers it, the locks are upgraded
before the step answers. The lock table marks each escrow holder that has had company, and such a one aborts. Its retry finds the row taking exclusive locks.
The planner's foresight stays, since it lets a block with a ledger's trigger wait where it would get `40001`.

| Before `cluster finalize` | Verdict |
|---|---|
| No escrow | Every hot payment would queue throughout an upgrade. |
| Retry with `SpeculateWithoutEscrow` | Not open to a block, or to one that has drawn after a hot row. |
| **Send the upgrade as `Op::Lock` of no targets** | 0.3 ignores it, and its draws are unordered anyway. No new op is needed. |

The tests are `a_block_that_has_drawn_beside_another_addition_cannot_search_but_its_retry_can`, `a_whole_ledger_whose_search_is_not_foreseen_is_run_again`,
`a_block_that_is_no_ledger_shares_its_row_to_the_end`, and the checker's tills that are locked by an addition.
In one run of 25 s under faults, the checker found 371 faults of order among 4,775 entries before, and none among 4,462 after.
A block that adds to a count, inserts and lists now gets `40001` when it first meets another, and queues from then on.

## A place that is read by key
A ledger may keep its latest place in a second row, and so never search. Its places came out as 0, 2, 1 by id.

| Option | Verdict |
|---|---|
| Count every read by key as a search | Each `UPDATE` finds its row so. And a function's additions are noted as it starts, so a payment that draws first and credits last would lose its escrow lock. |
| **Recognize the four steps in order: add, draw, read by key, store** | The table that is read must also be changed after the draw. An update counts as a read only if its row is used. |

The planner sums a statement up for each of three stages at which it may begin, and the transaction joins those up (`store/src/lookups.rs`). A match is treated as a foreseen search is.
The first version missed `DO`, whose body is planned only as it runs. An `EXECUTE` counts as the addition or the draw, whichever is next.

A transaction that never reads a value after its draw keeps its escrow lock, and so does one that stores nothing after reading. Each statement pays for one lookup in its summary, whose instructions were not counted.
But nothing follows the value: one that credits, inserts with a serial id, debits with `RETURNING` and inserts again now queues for the credited row, as in PostgreSQL.

The tests are `a_whole_ledger_that_takes_its_place_by_key_is_in_order`, `a_block_that_has_drawn_beside_another_addition_cannot_take_its_place_by_key`, five more cases that must still share, and the checker's odd tills.

## What is left
Those that read nothing after their draws may still commit in another order than they drew.
The four steps are recognized in the order of the text. Loops and deferred triggers [followed later](a-ledger-in-a-loop-is-out-of-order.md).
