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

## Fix
Nothing is judged row by row. A stream knows when its consumer has acknowledged the last message, and how far it has since found nothing to send.
Every 2 s in which no more is acknowledged, it stores that position beside the slot, and expiry goes by it. It is the position that a PostgreSQL subscriber would have acknowledged.

To move the slot itself would be simpler, but a consumer may refuse a slot that is ahead of its own offset. The note goes when the slot gets another reader, who may name other publications.

## Test
`a_row_expires_though_its_consumer_acknowledges_nothing_after_it`. Its earlier form also had a row expire while a later transaction was sent and never acknowledged. Such a consumer is stalled, and rows still wait for it.

## Cost
A small write every 2 s for each such slot. It needs cluster version 5.

## A second fix that was undone
A switch of publications ends [the owner's permission](../expiry-permission.md), so the note was allowed to count after one too.
But a stream of the new publications is quiet while the old ones still have a backlog. After a resume, a row expired that had been neither sent nor acknowledged.
The note takes 2 s, so an older test showed this only under load. `a_quiet_stream_lets_no_row_of_its_slots_earlier_publication_expire` waits for it.

## What is left
After a switch, rows wait until the consumer acknowledges a position from after its stream began. One that acknowledges only changes does so at the next published write.
