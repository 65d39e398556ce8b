# An index that was in force was logged as rolled back

## How it showed

Found by a tester of the guards, access-10 of 0.6. A failed `CREATE UNIQUE INDEX CONCURRENTLY` left an index that refused duplicates, and its event said `rolled_back`.

## Cause

The outcome was logged after the last step, by that step's error.

## Fix

It is logged as soon as the first transaction commits. The other online changes leave nothing behind if they fail, so they keep the last step's outcome.

## Test

`access::audit_outcomes::an_index_that_outlasts_its_failed_build_is_logged_as_committed`.

## Cost

None.
