# A query that was read in pages changed its meaning between them

Found by a tester of the fixes of 0.7, in [the fix that brought pages](a-big-table-is-never-copied.md). No release had it.

## How it showed
After `SET LOCAL timezone` between two fetches of a portal, `at < '2020-01-02'` was true for half of 40,000 equal rows. A change of role or of `search_path` gave errors. One `COPY` had several values of `statement_timestamp()`.

## Cause
Each page binds the query again, and was a statement with a time of its own.

## Fix
Portals are no longer read in pages. No client can come between a `COPY`'s pages, and they now share its time.

## Test
`pages::a_query_of_a_read_only_block_keeps_one_meaning_for_all_of_its_rows`.

## Cost
A portal's rows are kept whole again, as in 0.6. So a first snapshot by a JDBC fetch size had to fit in one statement, [until pages kept their plan](a-fetch-size-does-not-spare-a-big-table.md).
