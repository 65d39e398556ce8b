# Temporary tables outlived their end

## How it showed

After `SET TRANSACTION READ ONLY`, `ON COMMIT` was skipped, and a table that shadowed a real one swallowed later inserts. A session with `lock_timeout` never dropped its own.

## Cause

Commit actions were skipped in any transaction that ended read-only. The job that drops the tables had the session's settings, and nobody read its refusal.

## Fix

Commit actions are skipped only if the transaction was read-only from its start. The job has default settings, and `DISCARD ALL` awaits it. A session that ends in a transaction which had discarded its tables drops those too.

From reading: a session took a namespace with its own pid for its leftovers, though a session on another node may have that pid. It now counts the sessions that have it. That has no test.

## Test

`temporary_tables` and `faults::temporary_tables_end_with_their_session_whatever_it_has_set` in `protocol`, both seen to fail without the fix.

## Cost

`DISCARD ALL` waits for one transaction if the session has temporary objects.
