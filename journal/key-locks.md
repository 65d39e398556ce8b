# Locking only a row's key

## The problem

A foreign key's check took `KeyShare`, which goes with additions and with no other update. So two top-ups that each insert an entry and then update its wallet [deadlocked](bugs/an-entry-and-then-its-balance-deadlocks.md).

## Options

| Option | |
|---|---|
| A second lock name for the row's existence, which deletes and `FOR UPDATE` take too | No change to the lock table. But two locks are not taken at once, and either order adds a deadlock that PostgreSQL lacks: row first with "insert a child, update its parent", and existence first with "read a row, then `FOR UPDATE`" |
| **Two more modes, as PostgreSQL has** | `Exists` keeps a key present or absent. `Update` may overwrite a row, and neither insert nor delete it. They go together |

Only the second was built. By strength, `Exists` < `KeyShare` < `Shared` or `Escrow` < `Update` < `Exclusive`. To read and to add is now `Update`.

The planner's choice of `Update` only avoids upgrades. An insert or a delete takes `Exclusive` for itself, and the transaction layer asserts that: always for a delete, and in checked builds for an insert.

## What else had assumed that a writer is alone

| Where | The rule | Mutant |
|---|---|---|
| The lock table | A key's holders are in three lines, each of one mode | `key-exists`, `update-alone` |
| Its queue | A holder passes a key's waiters. One that has only `Exists` does not pass one that waits only for other holders, or checks followed by additions would starve an update | |
| Prepared slots | They leave out the locks of staged rows. A bit for each row now says which were `Update`. Restored as `Exclusive`, one would conflict with a prepared check. It cannot be worked out from the write, since a last agent may turn that into a delete | `implied-update`, `implied-exclusive` |
| Loans | `LentToUpdate` goes with `Exists`, and shares a loan with `Lent`. A second run that deletes after all diverges | `key-exists-lent` |
| Hot rows | A check really locks a row that is hot only with updates, so it needs no last agent. It gives that lock up if it then lends the row | |
| Tickets' marks | `Exists` marks as any read does | `marks-exists` |
| Bulk statements | They lock a whole space in the same mode | |
| Learnt upgrades | A read learns the mode that it was last upgraded to. An update after a check is no upgrade | |

Before cluster version 4 a primary strengthens each request so that the *resulting* lock is one that 0.3 knows, and plans, accesses and lock sets are strengthened as they are sent.
`EXPLAIN` and `shardline_lock_waits` keep 0.3's names for the modes.

**A wrong guess.** At first `Exists` joined with a loan gave that loan. But a loan goes with other loans that `Exists` conflicts with, so an upgrade could unblock a waiter, and nothing woke it. The lock table's random test found that.

## Where it is still stronger than PostgreSQL

- `FOR KEY SHARE` keeps the other columns that it reads, and the ranges that it scans. Anything less is not serializable.
- An update that assigns to a key column is taken to change it. PostgreSQL compares the values.
- A reference table's row has only shared and exclusive locks.

It is weaker in one case: a change of a unique column that no foreign key refers to does not wait.

## Tested

Eight kinds of check against thirteen updates and five removals, in both orders (`sql/tests/engine/key_locks.rs`); failovers and last agents (`transaction/src/tests/key_locks.rs`); and the simulator, whose programs now use both modes.
Each mutant above is caught. The checker's families have two new deeds, `RewriteParent` and `Adopt`.

## Attack

- **A cycle through the queue.** A check's holder did not pass an update that was itself only queued behind a delete, which waited for the check. Traces follow holders, so that lasted until a waiter yielded: 15 ms or more. It passes now.
- **Open: a longer cycle.** An update waits for an adder, a check's holder queues its own addition behind that update, and the adder then deletes the row. That too lasts until the update yields.
- Fourteen clients sent about 9,000 statements of 35 kinds, on five parents, while each of three nodes was killed in turn. They did so again while a cluster of 0.3 was rolled forward and finalized. There was no orphan, panic or unexpected error.
- The checker passed with `--beside constraints,sequences,transfers`. Reading found nothing against loans, ranges or restored locks.
