# A switch of publications skipped the backlog

Found by a tester of the clients, streams-1.

## How it showed
A subscriber that was behind was given a new publication of the same table. What was written before that was made was never sent, and then expired: 100 of 100 rows.

## Cause
A stream decodes each change by the schema of its time, in which the new publication had no tables. Expiry compared the two in the present schema, where they were alike.

## Fix
Until a slot has caught up, its earlier publications stand in for the named ones. They send only the tables that both now send alike, which are just those that the switch does not pause, and only the operations that the named ones have.
To refuse the start, as PostgreSQL 15 does, would also stop a subscriber that is a second behind.

## Test
`a_consumer_that_switches_publications_is_sent_its_backlog`.

## Cost
None.
