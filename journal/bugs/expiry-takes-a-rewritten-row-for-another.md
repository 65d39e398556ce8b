# Expiry took an undelivered row for one that it had found before a rewrite

## How it showed
A sweep found the row with the key 1, and held it for the slot. An equal row with the key 0 was inserted, and `ALTER id TYPE int USING id + 1` gave it the key 1. It was deleted before the slot had acknowledged it.

## Cause
A held row is known by its key and a digest of its other columns, and is not [looked up in the outbox](expiry-misses-a-change-from-before-a-rewrite.md). A rewrite can pass a key on to another row.

## Fix
The digest is seeded with the table's space, which every rewrite replaces.

## Test
`expiry_spares_an_undelivered_row_that_a_rewrite_has_given_a_found_rows_key` in `server/tests/feed.rs`, which fails without the fix.

## Cost
After a rewrite, the held rows wait for one more sweep.
