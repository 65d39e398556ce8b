# A switch of publications skipped the backlog

Found by a tester of the clients, streams-1.

## How it showed
A subscriber that was behind was given a new publication of the same table. What was written before that was made was never sent, and then expired: 100 of 100 rows.

## Cause
A stream decodes each change by the schema of its time, in which the new publication had no tables. Expiry compared the two in the present schema, where they were alike.

## Fix
For the backlog, an earlier publication stands in for a named one. It sends the rows and operations that both have, with the named one's columns and under the name that it gives the table (`feed/switch.rs`).
At first it stood in only if the two had the same filter and name, so a narrower publication was sent none of its backlog.
To go by the named filter alone would send rows that the consumer may have had through another slot, as when shares are merged.
Columns are matched by position, since by name a renamed one arrived as NULL (callers-6). A detached partition goes by its former root (callers-8).

The first try compared the two in the present schema, once for the stream's life. A tester of the fixes found that it sent expiry's deletes to an archive that had since turned them off (pauses-1),
sent withheld rows and columns (pauses-2), and still skipped the backlog if either publication had been altered.
To refuse the start, as PostgreSQL 15 does, would also stop a subscriber that is a second behind.

## Test
`a_consumer_that_switches_publications_is_sent_its_backlog`, `a_backlog_is_sent_by_the_filter_and_the_name_of_the_new_publication` and `an_earlier_publication_sends_nothing_that_the_named_one_withholds`.

## Cost
None.

## A filter that cannot judge
That still skipped a change if the new filter read a column that had since been added or given another type, or if its table had since been attached to the root whose name is sent.
Each was a `continue` in `Successors::stand_ins`. Now there is none: a row is sent, filtered out by what a `SELECT` would read now, or fails the stream with `55000`.

- An added column has its stored default for old rows, so the filter gets that constant.
- An attached table is sent under its present root's name, with its own columns.
- After a rewrite the old row's present values are unknown, since a rewrite publishes nothing. A comparison of types would miss `TYPE int USING n + 1`, and one of key spaces would also refuse after a `TRUNCATE`.
  So the stream looks for a rewrite among the changes of schema ahead of it. It cannot tell which columns that changed, so it also refuses a filter on the others.

The error comes at the first such row, and not at the start, since most consumers have none in their backlog.
The test is `a_new_filter_reads_the_backlog_as_a_select_would_now_or_fails`.

## A level that is newer than the backlog
Every root that a table had been attached to since counted as the highest. So a new level in the middle of a tree beat the old root: the rows went by its name and its filter, and those of the root's filter were skipped.
Of two new roots the first publication gave the name, and both gave rows. Stand-ins are now ranked by the present tree.
The test is `a_backlog_goes_by_the_highest_table_that_the_new_publications_have_now`.
