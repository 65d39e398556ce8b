# A reference table lost the rows of a write that reclaimed a unique key

## How it showed
Before `cluster finalize`, an `INSERT` into a partition that is a reference table met [an entry that 0.2 had left behind](sql-a-partition-keeps-stale-index-entries.md). It answered `INSERT 0 3` and stored no row. No release had this.

## Cause
A reference table dropped a whole batch of changes if one met an existing entry, since the statement would fail. Now that it can reclaim the key, it went on without them.

## Fix
The batch is kept if what failed is such an entry. A true duplicate still fails the statement, which undoes it.

## Test
`a_reference_table_keeps_the_rows_that_take_a_key_from_an_entry_left_behind`, in `make test-upgrade`. It fails without the fix.

## Cost
None known.
