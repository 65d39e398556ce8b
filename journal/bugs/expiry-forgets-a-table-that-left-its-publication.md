# Open: expiry stops waiting for a table that has left its publication

## How it shows
A row is written to a published table. Before a slot has delivered it, the table is taken out of the publication, or is detached from its published parent. The row then expires without waiting.
Its change stays in the outbox, so it is lost only if the slot is then lost too. So that cannot happen, let the consumers catch up before you take such a table out.

## Cause
`Slot::may_deliver` goes by today's schema, and not by the one at the slot's position.

## What a fix needs
Each sweep, and each delete that its cascades and triggers make, would have to go through the schema's history since the oldest slot's position, as `has_missed` does. That has not been tried.

## Test
`tests/known-issues/cases/expiry-forgets-a-table-that-left-its-publication.py`.
