# A renamed publication's changes were skipped, and then expired

## How it showed
After `ALTER PUBLICATION p RENAME TO q`, a running consumer of `p` was sent nothing more, and no error. It went on acknowledging, so its slot passed those changes for good, and expiry deleted their rows.
A consumer that was stopped first, and came back asking for `q`, was not sent what had been waiting from before the rename. PostgreSQL 15 ends both streams with an error.

Expiry also stopped waiting for a slot whose consumer had misspelt the publication's name, and so could never start.

## Cause
Streams and slots knew a publication only by its name, and took a name that was missing for a publication with no tables.

## Fix
A stream keeps, for each name, the publication that last had it, and goes on with that one until another takes the name. A consumer that comes back with the old name after its position has passed the rename gets `42704`, as before.

A slot that names a missing publication counts for every publication of its database, as one that has never been read does. No format has changed.

## Test
`a_stream_follows_its_publication_through_a_rename` and `expiry_waits_for_a_slot_whose_publication_is_renamed_or_misspelt` in `server/tests/feed.rs`. Both fail without the fix.

## Cost
Such a slot holds up the expiry of its database's other published tables, and counts towards the refusal of their big transactions. So does one whose publication was dropped before `cluster finalize`, [but not later](expiry-forgets-a-table-that-left-its-publication.md). It shows in `shardline_feed_lag_seconds`.
