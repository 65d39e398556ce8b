# Readers that give way while they run

**The problem.** A block that had only read [gave way](idle-readers.md) only between statements, or in its first. Beside one reconciliation in a plain `BEGIN`, 579 taps met 83 deadlocks, where PostgreSQL had none.
A report that was sent whole held a payment for as long as it ran, if it read by keys, by an index or through `EXECUTE`. And a job that stores what it reads had no way at all to spare the payments.

## A running statement

| Option | Why not |
|---|---|
| Let it run on, and turn each of its branches into a snapshot's | A step that waits for a lock would have to restart its read against a pin. Every kind of read would need that |
| Abort the block | Its client sees that |
| **Stop the statement, trade the locks as an idle block does, and run it again** | Chosen. A stale catalog already stops a step and keeps its locks, so the engine had only to do what it did then |

The cost is the work so far, once. A whole transaction and a first step have shown nothing, so they are aborted and begun again.

**Which jobs count as readers?** Those that are not *known* to write. The older test, "known not to write", missed dynamic SQL and `set_config`.
One that is known to write is left alone though it has only read so far: a payment in a crowd would otherwise cost a cut, and then fail.

**Which clock?** One now: how long the lock has been held, 0.25 s. It replaces the idle time, the sum of pauses and the first query's second. Two things had to be kept.

- The wait for a first lock does not count. Otherwise everyone in a long queue would be overdue as it got the row.
- A read that has learnt to lock exclusively is nearly always a payment's. It keeps up to a second, unless its block is idle.

A report that is sent whole first gave way after three commits' time, since nobody sees that. But on 200 busy machines an ordinary read takes as long, and each would have asked for a cut.

## A deadlock

The victim is chosen where locks are, but only a block's gateway knows that it has written nowhere. A new flag in every piece of work was rejected, since that format is released and on the payments' path.
A probe passes through the gateway anyway, which names its reader as the victim. That ranks below a whole transaction, whose retry nobody sees, and above any block that writes.

## Snapshot tables

| Option | Why not |
|---|---|
| Run the subplans that read those tables in a second transaction | A join within one partition would have to be planned apart, and compiled functions would need a path of their own |
| **Choose the source of rows by the space** | Chosen. The gateway sends a cut and a list of spaces ahead of each job, and no plan changes |

That makes *every* read of the table a snapshot's, which is wrong for constraints. So a foreign key's checks and all DDL but `CREATE TABLE AS` and `REFRESH` suspend it.
A first version let the setting be taken back. A transaction could then read a balance from the snapshot, clear the setting, and write it back. Now a table stays named.

## What is left

- Writers still wait for the 0.25 s. So reports that follow each other without a gap raise the payments' p99 to that, unless they are `READ ONLY`.
- A job's snapshot stays on the nodes that had the partitions. A move or a split during the job gives it `40001`.

## Checks

The race `RunningReader`, with the mutants `interrupt-keeps-locks` and `interrupt-undone`. The checker has `--beside readers`. Snapshot tables are not in the simulator, whose model has no place for a transaction that counts as two.
