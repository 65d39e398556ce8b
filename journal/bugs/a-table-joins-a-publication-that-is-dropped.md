# A table that was made beside its publication's drop expired undelivered

## How it showed
One transaction dropped a publication of all tables or of a schema. Another, which overlapped it, made a table and wrote a row, which was published. The row expired before its slot had delivered it.

## Cause
The drop lists [the tables that leave](expiry-forgets-a-table-that-left-its-publication.md), and did not see the new one. Only making or altering a publication kept other changes of schema out.

## Fix
Dropping a publication of all tables, or a publication's schema, takes the same lock. Dropping a listed table does not.

## Test
`no_table_joins_a_publication_that_a_block_is_dropping` in `server/tests/feed.rs`, which fails without the fix.

## Cost
Such a drop and other changes of schema wait for each other, as with `CREATE PUBLICATION`.
