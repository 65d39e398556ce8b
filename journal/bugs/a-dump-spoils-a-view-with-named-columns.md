# `pg_dump` spoiled a view with named columns

Found by a tester of the operator's tools, manual-6.

## How it showed
`CREATE VIEW v (x, y)` came back unable to take writes, and with `WITH CHECK OPTION` could not be made.

## Cause
`pg_get_viewdef` gave the names by wrapping the query in a subquery.

## Fix
A query that could take writes gets aliases in its own list (`catalog/view_names.rs`).

## Test
`a_dumped_view_with_named_columns_takes_writes_and_a_check_follows_its_table` in `server/tests/catalog.rs`.

The first fix also rewrote queries of several relations, or with `WITH`, and misnamed their columns (a tester of the fixes, vault-5). Those take no writes, and are wrapped as before.
