# What a savepoint cannot undo

Both of these are open. Neither loses a row or gives a wrong answer, and no fix has been tried.

## `ROLLBACK TO` frees no row's lock

After `SAVEPOINT s; UPDATE …; ROLLBACK TO s`, another writer of that row waits until the transaction ends. In PostgreSQL it goes on at once.
Advisory locks are freed.

The client has seen what the undone statements read, if only as a count or an error, and may act on it. Under two-phase locking only their locks keep
that serializable. They could be weakened to shared ones, but a writer would still wait.

The case is `a-rollback-to-keeps-row-locks.py`.

## A cancel or a `statement_timeout` ends the whole transaction

`ROLLBACK TO` then gives 40001, and PL/pgSQL's `WHEN query_canceled` does not run. PostgreSQL goes on in both.

A statement is stopped by dropping it wherever it waits, with its messages still on their way to other partitions. To go on, the transaction would have to know that
none of them will yet take effect. A wrong guess would commit half of a payment, so the transaction is given up.
`lock_timeout` is an ordinary error, and can be rolled back to a savepoint or caught.

The cases are in `session-differences.sql`.
