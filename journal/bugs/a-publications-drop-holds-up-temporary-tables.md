# A publication's drop held up transactions with temporary tables

## How it showed
`DROP PUBLICATION` waited for a block that had written a published table. For all of those 4 s, so did every transaction that made a temporary table. The drop also waited for any block that had made one.

## Cause
[The drop took the lock](a-table-joins-a-publication-that-is-dropped.md) that every change of schema shares, in every database.

## Fix
It takes one that only changes of its own database's lasting tables share. No other change can bring a table into the publication.

## Test
`dropping_a_publication_and_making_temporary_tables_do_not_wait_for_each_other` in `server/tests/feed.rs`, which fails without the fix.

## Cost
One more kind of lock. Nodes that run 0.2 do not take it, but no departures are listed while there are any.
