# Assignments under a shared lock

**The problem.** Blocks that only add to a hot row share an escrow lock, and a commit takes 0.15 steps of the bill. An ORM also sets `updated_at`, which made the lock exclusive.
A block has no last agent, so each held the row through its client's round trips and its commit: 15 steps.

**The observation.** Nobody in such a block reads `updated_at`. So the assignment needs no lock until the commit, when it must take effect in the order of the commits.

## What was built

Blocks that assign to the same columns share the row in the mode `Amend`. Each takes a second, exclusive lock, the row's *turn*, only as it commits. The row's partition coordinates,
so it takes the turn after the votes and frees it as it logs the decision. `ledger-touch` now takes 0.15 steps, as `ledger-block` does.

| Question | Options | Chosen, and why |
|---|---|---|
| How do readers of the column wait? | Treat timestamps as counters, which readers pin; a lock mode that only those with the same columns share | The mode. Pins would change the lock of every read of a timestamp, and could not serve text or NULL. Plain additions still wait for these blocks, as they did |
| What orders the assignments? | Allow them only at the coordinator; a turn | The turn. A stamp from the oracle, a bulky commit and a coordinator elsewhere then need no rule of their own |
| Is it an escrow lock in the plan? | | No. The same plan serves whole transactions, where a tap's update would then be deferred, and lose its coordinator |
| Which rows? | All; hot ones | Hot ones. Others gain nothing, and keep the compiled update |
| Which statements? | All; those that blocks have lately followed only with inserts | The latter. A block that reads its row back, or uses it as a mutex, would get deadlocks that it did not have. The gateway counts, and needs 16 such blocks at first and 1,024 after an exception |

A refused claim gives the shared lock back before it asks for an exclusive one. Otherwise blocks near a `CHECK`'s bound would all upgrade at once, and deadlock.

## What is left

- **Published tables.** An addition's event gets its values from sums of deltas, and an assignment is no delta. Such a row is locked as before. The event could be completed once the turn is held.
- **Triggers,** so an `updated_at` that a trigger sets still makes a queue.
- A statement whose blocks only seldom read the row afterwards can give `40P01`, if two of them do so at once.

## Tests

Seeds from 3,750,000,000, and the race `OvertakenAmendment`. The mutants are `turn-prepared`, `turn-decided` and `amend-alone`. The checker has `--beside doors`.

## Taken out in 0.7

Testers found [four bugs](bugs/blocks-that-share-updated-at.md) in this, with four causes. One gave a wrong answer.

| Option | Verdict |
|---|---|
| Mend each: log the readers, learn from upgrades, lower a raised lock, amend in one partition only | Four rules, and the first blocks of each new shape still deadlock. Whether sharing is safe depends on what a block does later, which nobody knows when it locks |
| Let a block amend only in its last statement | That is not known either |
| **Take it out** | Chosen. The queue is slower, and right |

**The cost.** A block that sets a hot row's `updated_at` is back at 15.0 steps a commit, from 0.15. It takes 38 messages, where one that only adds takes 11, and 178 allocations against 95.
Those are the bill's `ledger-touch` and `ledger-block`, in a debug build. The ceilings of the first were raised to fit.
Sent as one call, the same payment still commits in a group. Without the timestamp it still shares an escrow lock.

**What stays,** for logs and nodes of 0.6:

- `LockMode::Amend` and `Change::Amend`, so that a prepared amendment is taken up and applied.
- `Job::AmendingPiece` is run as any piece, under an exclusive lock. So `Op::TakeTurns` has nothing to do.
- A coordinator that passes that op on to a node of 0.6 has its readers log.

The simulator keeps its seeds and its race, whose blocks now queue. The three mutants are gone with their code.
