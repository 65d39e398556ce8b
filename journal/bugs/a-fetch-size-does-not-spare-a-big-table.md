# A JDBC fetch size did not spare a big table

Found by a tester of clients, drivers-2 of 0.6. [The first fix was undone](a-paged-query-changed-its-meaning.md).

## How it showed
A consumer that took its first copy through a portal with a row limit got `53200`.

## Cause
A portal's rows were all worked out at its first fetch. The first fix bound the query again for each page, under the settings of that time.

## Fix
A query that is read in pages keeps its plan and its parameters, so nothing is bound again (`fetch_page`, in `cursor/suspend.rs`).
A portal gets pages only if that plan is immutable, and so takes nothing from a setting, the role or the time. Any other is kept whole, as before.
Its first page takes a 64th of the memory limit, up to 64 MiB. So a smaller table is still read at the first fetch, and no failure can touch its later ones.

To run the later pages under the opening's settings would have allowed more queries. It was not tried, since the role and the times would have to be put back too.

## Test
`pages::a_big_table_is_fetched_by_a_portal_whatever_changes_between_its_pages`.

## Cost
Such a portal is read a few partitions at a time. Beyond its first page it gets `40001` if the snapshot is lost. One with a condition or an order must still fit in a statement.
