# Expiry deleted a row that had been changed back, before its slot had that

## How it showed
A sweep found a row, and held it for the slot. It was deleted and inserted again, or updated and updated back. Once the slot had acknowledged the first change, the row expired.
Had the slot then been lost, the archive would have lacked the row.

## Cause
A held row counted as unchanged if it had the same digest.

## Fix
With its rows locked, each transaction also searches its partition's outbox for their keys, from the slots' position on. It hands the sweep what it has found, and how far the outbox was complete, so the next goes on from there.

## Test
`expiry_spares_a_found_row_that_has_been_changed_back` in `server/tests/feed.rs`, which fails without the fix.

## Cost
Each sweep that deletes held rows reads a partition's unacknowledged events once for each table, and keeps 8 bytes for each row of the table among them. If that takes over 5 s, the rows wait for the slot to catch up.
The request is new, and needs cluster version 3.

## What was not done
[The search for cascaded rows](expiry-deletes-undelivered-rows-indirectly.md) begins anew for each batch. Here that would be quadratic, since a sweep's own deletes are events.
