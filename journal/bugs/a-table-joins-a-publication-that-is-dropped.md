# A table that was made beside its publication's drop expired undelivered

## How it showed
One transaction dropped a publication of all tables or of a schema. Another, which overlapped it, made a table and wrote a row, which was published. The row expired before its slot had delivered it.

## Cause
The drop lists [the tables that leave](expiry-forgets-a-table-that-left-its-publication.md), and did not see the new one. Only making or altering a publication kept other changes of schema out.

## Fix
Dropping a publication of all tables, or a publication's schema, locks its database's lasting tables against being made or changed. Dropping a listed table does not.

## Test
`no_table_joins_a_publication_that_a_block_is_dropping` in `server/tests/feed.rs`, which fails without the fix.

## Cost
Such a drop and changes of its database's lasting tables wait for each other. At first [all changes of schema did](a-publications-drop-holds-up-temporary-tables.md).
