# Open: a slot whose publication was renamed and then dropped holds up other tables

## How it shows
A slot was last read with `p`, which is renamed to `old`, which is dropped. The slot then counts for every publication of its database: their tables' expiry waits for it, and their big transactions may be refused.
No row is lost. It ends when the slot is dropped, or has caught up with another publication.

## Cause
A slot has only names. One that names a missing publication [counts for all](a-renamed-publication-is-skipped.md), unless that name is [listed as dropped](expiry-forgets-a-table-that-left-its-publication.md). The drop lists only the last name.

## What a fix needs
The catalog would have to keep each publication's earlier names. Listing `p` as dropped at the rename would not do: the slot's stream follows `old`, and its rows would expire undelivered. That has not been tried.

## Test
`tests/known-issues/cases/a-renamed-and-dropped-publication-holds-up-expiry.py`.
