# Outcomes and orders in the audit log

**The problem.** A statement's line is written before it runs. So a delete that was rolled back looked like one that committed, and only 42501 left a sign of failure.
Drains and removals left no line at all, and every operator had the same token.

## Outcomes

The node that runs a statement does not learn how its transaction ends. The session's node does, but did not know that anything had been logged. No option below was timed.

| Option | Verdict |
|---|---|
| Log the end of every transaction | A line and an fsync for every payment, audited or not |
| Run whatever is audited on its session's node | No new bytes. But such a payment would lose its one-shot commit and its coordinator's retries |
| Let each participant log its branch's end | It needs a hook in every path of commit and recovery. After a failover the branch ends on a node that never saw the event |
| **The reply lists the job's events, and the session's node logs them** | A dozen bytes for each event, after the reply's last field. Other replies are unchanged |

One outcome for the whole transaction would not do. A savepoint, a function's `EXCEPTION` block and a retry all undo an event inside a transaction that commits.
So each event has an id, and counts as committed only if the line lists it so. The list is one line, so that a power cut cannot leave half of it.

A call that is sent whole to another shard has no list in its reply, and a deferred one has no reply. Such a call now stays with its coordinator if it may use an audited object.
That costs it round trips, and gives its lines the `pid` and the statement that they lacked. A trigger's read of a reference table can still be logged elsewhere, and has no outcome.

A script that is stopped from outside has no reply. Its session then logs a failure with no events, whether or not any were logged.

### What the tests found

- **A committed insert was called rolled back.** A loop ran it twice, and a handler undid the first. Compiled code checks a statement's rights once for each call, so the log never heard of the second. A job that has logged a use now checks each time.
- **A panic under load.** The wait for the line came while the shard's metrics were borrowed, and another session needed them.
- **A wrong guess:** that the SQL functions on slots act at once, as in PostgreSQL. Here they are transactional, so they are ordinary events. Only the replication commands have an outcome of their own.

## Orders

One layer in front of all routes logs every request that is not a `GET` or a `HEAD`. A new route thus cannot be forgotten. The price is a line for each poll of `cluster restart`.

| Named tokens as | Verdict |
|---|---|
| Rows in the catalog | Orders must work before there is a cluster, and while it is down |
| A file for each, beside `admin.token` | Copying files to a node never deletes one, so a withdrawn token would live on. Each node would hold everyone's secret |
| **One file of hashes** | It is replaced whole, and SIGHUP already rereads that directory |

A token has 256 random bits, so one round of SHA-256 is enough.

Blanking a token out of a logged order was written first. But the node's messages repeat an order's names too, so an order that contains a token is refused instead.
For a caller without a token, only the route's own pattern is logged.
