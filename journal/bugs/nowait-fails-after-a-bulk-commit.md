# A bulk write that had committed still held its rows against `NOWAIT` and `SKIP LOCKED`

## How it showed
Just after its own bulk write had returned, a client that was alone got 55P03 from `FOR UPDATE NOWAIT` and from `LOCK ... NOWAIT`. `SKIP LOCKED` through an index that the write had not changed found no row.

## Cause
A bulky commit keeps its locks until its slices are applied. `NOWAIT` gave lingering locks only the time of an ordinary commit. [`SKIP LOCKED` waited](a-read-without-locks-misses-a-bulk-commit.md) only for those
that had locks in the space that it scanned, which was the index.

## Fix
`NOWAIT` goes on waiting while a lock that it needs is held by a commit that is being applied. That waits for no lock, so this cannot deadlock.
When an index leads `SKIP LOCKED` to a locked row, it waits once for the table's commits in that partition, as a scan of the table does.

## Test
`a_bulk_write_that_has_committed_holds_no_row_against_those_who_will_not_wait`, in `engine`. It fails without the fix.

## Cost
They wait for another client's bulk commit too. `SKIP LOCKED` through an index can wait a commit's time in each pass that meets a locked row. Speed was not measured.

## What failed
Having `SKIP LOCKED` wait only for a commit that is being applied. In one try of ten the row's partition had yet to hear of the commit.
