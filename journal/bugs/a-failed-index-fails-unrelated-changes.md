# A failed index on an expression fails unrelated changes

Found by a tester of locks, as a lead.

## How it showed
After `CREATE INDEX CONCURRENTLY` had failed, updates of other columns got its `23505` or `22012`. So did a later `CREATE INDEX` on an expression. Through a partitioned table, the bad row could be neither mended nor deleted.

## Cause
Each of them worked out the index's hidden column for rows that the build had not filled in.

## Fix
An update keeps those columns unless it changes the key or what the index reads. A write through a parent reads them. A rewrite that changes no value leaves an invalid index empty.

## Test
`a_failed_index_on_an_expression_fails_no_unrelated_change`.

## Cost
While a partition has such an index, a write through its parent reads each row again. After such a rewrite, an invalid unique index knows only later rows.

## Renaming an enum's value
A later lead: `ALTER TYPE … RENAME VALUE` still failed so. Labels are stored, so it rewrites the rows, which counted as changing their values. It no longer does, at the same cost. The same test has the case.
