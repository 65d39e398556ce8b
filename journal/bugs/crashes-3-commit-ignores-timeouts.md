# The last part of `COMMIT` ignored timeouts and termination

## How it showed

A commit that notified 70 channels waited for an idle transaction, in spite of both timeouts and `pg_terminate_backend`.

## Cause

Only the first of a commit's waits was watched.

## Fix

Every wait up to the hand-off is watched: subscribing, locking, the last job and publishing the catalog. After the hand-off an interruption only stops the wait for the session's own notifications, and the commit is reported. A `COPY FROM` that waits for its data also ends at a cancel or at `statement_timeout` (`faults::a_copy_that_waits_for_its_data_can_be_stopped`).

From reading: a read-only transaction sent its notifications before its commit, which could fail and be retried. It now sends them last.

## Test

`faults::the_last_wait_of_a_commit_can_be_ended_and_the_outcome_fits` and the three `the_outcome_fits_…` tests in `protocol`, seen to fail without the fix.

## Cost

In the waits that also have round trips, `lock_timeout` takes effect half a second late. `statement_timeout` now covers the whole of a `COPY FROM`, as in PostgreSQL.
