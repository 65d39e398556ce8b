# Lock waits, statistics, outcomes and the audit log

**The problem.** With 48 transactions queued on one row, the console was green and nothing named the holder. Nothing said which statement was slow, and deleting 50,000 cards logged nothing.
After 08007, a lookup found nothing in 30 of 48 tries, and the payment then committed.

## Who blocks whom

A lock table knows only attempts. Sending a pid with each piece of work would cost every payment bytes, so the attempt keeps its session's pid where it runs, and a survey asks three times: for waits, for those attempts' pids, and for those sessions.
With no waits it is one round. The console surveys only when some node reports a wait of over 0.25 s.

Listing every held lock in `pg_locks` was rejected: a bulk write has millions, and PostgreSQL does not list them either.

## Statistics

| Option | Verdict |
|---|---|
| Time everything where it runs | It leaves out the commit and the retries, which are most of a payment's time |
| Send each statement's costs back in its reply | The reply is logged, so every payment would pay in bytes |
| **The gateway times, the coordinator charges, and a query adds them up** | No new bytes, but for one message after each lock wait |

A function's statement takes a few thousand instructions, and two readings of the clock would be a twentieth of that. So its first 100 calls are timed, and then one in 31. The period is prime, so that it does not fall in step with a loop.
A plan keeps a bookmark into the shard's table, so that a call hashes no text.

Not built: statistics for `EXECUTE` in functions, and lock waits for a function's own statements. A piece of work does not say which statement it is from.

## The audit log

Tables are chosen by grants to one role, as in pgaudit. That needs no new format, and dumps, backups, drops and transactions already handle grants.

A statement is logged where it runs, before it runs. Logging at the gateway would give the outcome and no duplicates, but a client that hangs up, or a gateway that dies, would leave a commit unlogged.

- **A wrong guess:** that every use of a table passes its check of rights. A view's tables are checked as it is planned, and a cascade's not at all. Both now have their own calls.
- **`tracing::enabled!` lost messages.** With a filter on each layer, it leaves that layer's verdict in place for the thread's next event. Asking whether the audit log was on thus dropped the next ordinary message,
  which showed as a lock wait that was never logged. It is a plain flag now.

## A final answer after 08007

A commit already leaves its request's number in a slot. But the gateway used that slot for its next request, so it now leaves it alone for an hour.
A row for each such outcome would also outlast the gateway's restart, but the gateway cannot write one: it has just failed to reach that partition.

The fence is for one exact request. A watermark for the slot would have been smaller, but a client could forge an id with a high number, and so block the slot for good.

## Days first

`DateStyle = DMY` first gave `DEFAULT '05/06/2026'` the wrong day. The planner takes a literal for a constant if two contexts read it alike, and both read the month first.
One of them now reads the day first. Release 0.3 stored such dates in definitions as they were written, so those are still read with the month first.

## Attack

`COPY`, cursors, triggers, `MERGE`, nested views, SQL functions and plans made before the grant were all logged. [Six other ways were not](bugs/uses-that-the-audit-log-missed.md).
No constant or parameter reached the logs or the statistics, but [a monitor could read a password](bugs/a-monitor-reads-a-password.md).

Beside PostgreSQL, day-first dates agreed in defaults, checks, views, bounds and indexes, and came through a backup and a restore. A prepared statement's literal differs once `DateStyle` has changed.
62 variants of a CSV file were read or refused alike, eight with another code. [`COPY TO` ignored its own encoding in one check](bugs/copy-to-is-checked-in-the-wrong-encoding.md).

In Chromium at 400 pixels, the console's holder of a lock was off the screen, and at 1,400 its statement was cut before the `WHERE`. Those cells now wrap.
