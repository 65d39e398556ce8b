# Expiry trusted a copy that was made under another name

Found by reading, as a sibling of upgrade-1.

## How it showed
A table with rows was attached under a root that a subscription had copied, with `publish_via_partition_root`. Nothing sends those rows, and they expired.
So did the rows that were written after that option was switched, or the table renamed, though a subscriber skips a name that it has not copied.

## Cause
A subscription's record has OIDs, and a table counted as copied if it or its root was there.

## Fix
A change of schema pauses each table that its subscriptions are now sent under another name (`expiry/relabelled.rs`). An empty table that is attached needs no copy, and is not paused.

The first fix paused only the partitions that there were. Seed 8 of `no_row_is_ever_in_neither_database` then lost a later partition's row, so the root is paused too.
Resuming one partition likewise left its root counted as copied, and no longer does.

## Tests
`a_table_that_is_sent_under_another_name_waits_for_its_copy`, and `a_new_partition_waits_if_its_root_has_not_been_copied`.

## Cost
Renaming an expiring table on both sides needs a resume, since no copy follows. Attaching one reads a row of it.
