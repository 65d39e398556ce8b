# What a savepoint cannot undo

The first is partly fixed, and the second is open. Neither loses a row or gives a wrong answer.

## `ROLLBACK TO` frees no row's lock

After `SAVEPOINT s; UPDATE …; ROLLBACK TO s`, another writer of that row waits until the transaction ends. In PostgreSQL it goes on at once.
Advisory locks are freed.

The client has seen what the undone statements read, if only as a count or an error, and may act on it. Under two-phase locking only their locks keep
that serializable. A review of the known issues listed this, as listed-53.

**The fix.** `ROLLBACK TO` now tells the partitions at once. Each makes a row's lock shared, if that was taken after the savepoint and its write is undone. So readers and foreign keys' checks go on.
A block that has no write left [gives way](../idle-readers.md) to a writer like any reader. `SKIP LOCKED` and `NOWAIT` still count the row as taken, or they would have to wait for it.

The test is `a_rollback_to_a_savepoint_keeps_only_a_readers_locks_on_the_rows_that_it_restores`, in `server/tests/sessions.rs`.

It costs such a `ROLLBACK TO` a round trip. A block that has given way gets `40001` if it writes again.

**What is left.** A writer still waits for a block that has other writes. To free the row would mean failing that block's commit, which PostgreSQL does not do either.
Ranges, additions, `FOR UPDATE` and all but a partition's first 4,096 rows keep their locks as they were. The case is `a-rollback-to-keeps-row-locks.py`.

## A cancel or a `statement_timeout` ends the whole transaction

`ROLLBACK TO` then gives 40001, and PL/pgSQL's `WHEN query_canceled` does not run. PostgreSQL goes on in both.

A statement is stopped by dropping it wherever it waits, with its messages still on their way to other partitions. To go on, the transaction would have to know that
none of them will yet take effect. A wrong guess would commit half of a payment, so the transaction is given up.
`lock_timeout` is an ordinary error, and can be rolled back to a savepoint or caught.

The cases are in `session-differences.sql`.
