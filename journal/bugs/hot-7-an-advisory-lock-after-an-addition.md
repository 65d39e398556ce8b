# An advisory lock after an addition stalled for a minute

Found by a tester of hot rows, hot-7 of 0.6.

## How it showed
16 calls each added to an account, took one advisory lock, and summed the accounts. One ended every 4.6 s. An insert or a count in place of the addition did much the same.

## Cause
The lock's holder waited for the rows of all who waited for the lock. Probes ended at those waiters, which looked for a cycle only after `deadlock_timeout`, and twice. They then ran again from the start.
The holder had long been yielding, so they passed it, locked their rows again, and closed the same cycle. Even once it had won, the next holder was where it had been.

## Fix
- A probe that reaches such a waiter has it look for the cycle at once, if its retry would be unseen.
- That retry first waits for the lock, with no rows. It keeps the lock only if its step asks for it again.
- A block that has shown results still waits for `deadlock_timeout`, and gets `40P01`. Its trace has the holder stop yielding for a second, so that the client's retry queues behind it. If both had added to the row, additions to it are exclusive for 10 s.
- A trace lets a waiter for a row's turn into the lock's queue, as a probe does.
- A wait for a turn to draw had no table or key in `shardline_lock_waits`, and now shows its row.

To give up the rows whenever the lock is taken was rejected. It reverses the order of a row and the lock where there is no cycle, and blocks in the usual order would then get `40P01`.

[The list of waits](../../docs/internals/commit.md#what-a-transaction-can-wait-for) says for each how a cycle through it ends.

## Test
`server/tests/late_advisory_locks.rs`.

## Cost
A retry has the lock before its rows. A block that has one of those rows, and then asks for the lock, gets `40P01`, as it would beside the first holder.
