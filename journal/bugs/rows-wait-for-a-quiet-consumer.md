# Rows waited for a consumer that had acknowledged them

Found by a tester of the clients, streams-5.

## How it showed
Debezium acknowledged 100 rows, and the writes stopped. All 100 were still there 90 s after their time.

## Cause
Rows were held until every slot had passed the time of the sweep that found them. Debezium acknowledges only changes.

## Fix
The next sweep deletes those whose own changes are acknowledged, by the check that cascades use. The sweep's own check would not do: it sees only its partition's events, and so misses those from before a split or a rewrite.
A slot that has never been read still holds all rows, since its consumer may be copying them.

## Test
`a_row_expires_though_its_consumer_acknowledges_nothing_after_it`.

## Cost
While a slot is a sweep behind, each batch of deletes reads its partition's unacknowledged events.
