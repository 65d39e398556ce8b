# A paged `COPY` ran out of memory after a column with a long default was added

Found by a tester of drivers, drivers-4 of 0.7.

**How it showed.** On nodes of 256 MiB, `COPY` in a `READ ONLY` block got `53200` after `ADD COLUMN … DEFAULT` of 2 kB. So did `pg_dump`.

**Cause.** A page was measured by its stored bytes, and older rows are stored without the default.

**Fix.** Each row counts the defaults of the columns that are read.

**Test.** `pages::a_page_counts_the_defaults_that_its_rows_are_not_stored_with`.

**Cost.** Such a table has smaller pages, even once its rows have values of their own.

## Open: a table under a policy

The same find has a `COPY` by a role that a policy binds. A policy is a condition, and a query with one is not read in pages.
Pages test their conditions only after the rows have travelled, and use no index. So allowing it would pull every tenant's rows through one node for one tenant's `COPY`.
The fix is to have the partitions filter each page. That was not tried. [Its case](../../tests/known-issues/cases/clients/a-copy-under-a-policy-is-not-paged.py).
