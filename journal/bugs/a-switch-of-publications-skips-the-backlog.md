# A switch of publications skipped the backlog

Found by a tester of the clients, streams-1.

## How it showed
A subscriber that was behind was given a new publication of the same table. What was written before that was made was never sent, and then expired: 100 of 100 rows.

## Cause
A stream decodes each change by the schema of its time, in which the new publication had no tables. Expiry compared the two in the present schema, where they were alike.

## Fix
For the backlog, an earlier publication stands in for a named one if it then had the table with the filter, and under the name, that the named one has now. It sends only the named one's operations and columns (`feed/switch.rs`).

The first try compared the two in the present schema, once for the stream's life. A tester of the fixes found that it sent expiry's deletes to an archive that had since turned them off (pauses-1),
sent withheld rows and columns (pauses-2), and still skipped the backlog if either publication had been altered.
To refuse the start, as PostgreSQL 15 does, would also stop a subscriber that is a second behind.

## Test
`a_consumer_that_switches_publications_is_sent_its_backlog` and `an_earlier_publication_sends_nothing_that_the_named_one_withholds`.

## Cost
None.

## What is left
If the new publication has another filter or sends another name, what was written before it had the table is not sent. That table's expiry is paused.
