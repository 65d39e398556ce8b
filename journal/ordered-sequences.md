# Ordered sequences

**The problem.** [Serial ids went backwards](bugs/serial-ids-go-backwards.md), which also has the measurements. In PostgreSQL a draw that begins after another has ended
gets a later number. Applications rely on a consequence: numbers drawn under a row's lock ascend in the order in which the lock was held.

Only the chosen options were built and measured. The others were rejected by argument.

## The counter

| Option | Verdict |
|---|---|
| Blocks of one, with a record for each | Right, but every draw waits for two disks, often with a row locked. |
| A lease, so that the primary answers alone | A clock would affect an answer. |
| **Memory below a logged ceiling, and a ReadIndex for each answer** | Two round trips and no sync. Under load, 2 to 4 draws in 1,000 log a record. |

The ceiling is the row that 0.3 kept, and the request is its `Reserve`, so either release can take over from the other. The ceiling is ahead by a quarter of what was given since the
counter was last idle, and by 1,024 at most. It is lowered after 100 ms of idleness and before a move. So a quiet sequence still counts 1, 2, 3 through a restart, at a sync a draw.

The reply is no longer logged. A request that is sent again at a change of epoch takes new numbers. The first test expected no gap at all there, and found one of a single number.

A node has one request under way for each counter, and later draws share the next. To join one that has left would be wrong, since its numbers may already be taken.

## Bulk statements

A block that lasts for the statement is wrong: a loop can wait for a lock between two draws, and then use a number from before the last holder's. To count the rows first is right, but misses draws in
functions, triggers and `CASE`, and under `LIMIT`.

So spare numbers last until the job next locks, reads, defers, sleeps or calls a session's function, or computes for some milliseconds without a draw. Until then it has learnt nothing from outside,
and all those draws can be placed at the instant when the counter answered. How many to take is then only a matter of speed: the rest of the executor's batch if each row has been drawing, and otherwise
a quarter of the draws so far. What is left is given back, if nobody has drawn or read the counter since. `GiveBack` is the one new message.

That order is each sequence's own. A bulk statement's draws from two sequences, or its `clock_timestamp()`s, need not interleave with another session's as they would in PostgreSQL.
A statement that reads or writes between its draws, as by a trigger, pays a trip for each.

## Locks that are not yet held

A draw first waits for the deferred statements before it. That costs a round trip, and those statements then go to the row's owner and not to a share of it. It cannot be skipped for additions:
one may have to wait for a block that holds the row `FOR UPDATE` and draws later.

A speculative run has skipped its hot row's lock.

| Option | Verdict |
|---|---|
| Keep the number if the row has not been written since | Wrong: `FOR UPDATE` writes nothing, and the entry may be on another shard. |
| Keep it if the agent has committed no higher one | The agent does not see the draws of those who really lock the row. And delegations arrive in any order, so most would fail. |
| Draw again in the agent's run | The row is locked for one trip only. But an id that is a key on another shard makes every run diverge. |
| **Run again with locks** | Right, simple, and wastes no number. The row is locked through the draw and the commit: 4 to 10 times slower. |

A number that is drawn before the hot row is reached is kept, as it would be in PostgreSQL, and such a transaction is as fast as before.

To make the other order fast, the agent would have to fix the order early: give each speculative branch a place in the row's queue, draw for them in that order, and run them in it.
A branch that is overtaken, by a real locker too, would be retried. That [was built, and is not sound](hot-draws.md). The same entry halves the trip.
