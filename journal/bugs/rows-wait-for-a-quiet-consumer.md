# Rows waited for a consumer that had acknowledged them

Found by a tester of the clients, streams-5.

## How it showed
Debezium acknowledged 100 rows, and the writes stopped. All 100 were still there 90 s after their time.

## Cause
Rows were held until every slot had passed the time of the sweep that found them. Debezium acknowledges only changes.

## A fix that was undone
The next sweep deleted those whose own changes were acknowledged, by the check that cascades use. A tester of that fix broke it twice.

- heirs-2: where updates are not published, a row whose key had been updated expired before its insert was acknowledged. All 200 did.
- heirs-1: a consumer that was always 20 s behind stopped a partition's expiry for good, if one child row kept changing or 262,000 events were unacknowledged.

Both are worse than a wait for the next write, so this is open.

## Test
`a_row_expires_though_its_consumer_acknowledges_nothing_after_it`, which is expected to fail.

## Cost
None.
