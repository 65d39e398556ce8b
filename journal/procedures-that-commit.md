# Procedures that commit

**Problem.** Migrations that work in batches put `COMMIT` in a `DO` block's loop. Even one that never reached it was refused.
But a job belongs to one transaction, and is run again from its start after a conflict or a failover.

| Option | Against |
|---|---|
| Allow `COMMIT` only as a procedure's last statement | It misses the loops, which are the reason to have it |
| Keep the interpreter alive, and give it a new transaction | A later transaction could not be run again, so every conflict would reach the client |
| **Suspend the call, and send the statement again** | Each statement that contains others must note its place, and find it again |

The suspended call stays with the session, so nothing is added to any message. A loop's query is read to its end at the
first `COMMIT`, as in PostgreSQL. Only the outermost call can be suspended, since the others are inside a plan.
