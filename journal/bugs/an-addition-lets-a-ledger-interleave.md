# An addition did not keep others out of a ledger

## How it showed
A payment adds to its account, and inserts an entry whose trigger reads the one with the highest id. With 24 clients on one account, 11 of 283 blocks and 10 of 670 whole transactions
followed the same entry as another.

## Cause
The addition takes an escrow lock, as even `SET n = n` does. So one payment could draw 5, and another draw 6 and commit. The first then read entry 6, and stored its successor as 5.
A ledger that reads before it draws is safe, since the read locks its range. A plain subquery in `VALUES` is read first.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Exclusive locks before every ordered draw | Right in all cases, but no payment with a serial id could use escrow. |
| Draw again after the read | A trigger may have used the id, as in `WHERE id < NEW.id`. |
| `40001` for any search after a draw, if the row had another holder | It fails the common block that adds to a count, inserts, and lists. |
| **Upgrade before the draw, if the statement goes on to search a table that it inserts into** | Other payments are as before. |

## Fix
The planner recognizes such a statement, with its functions and triggers. Its draws first have every branch make its escrow locks exclusive, by the new op `UpgradeEscrow`.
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

## What is left
The search is not foreseen if it is in a later statement of the client's than the draw, or in `EXECUTE`. Nothing is upgraded before `cluster finalize`.
