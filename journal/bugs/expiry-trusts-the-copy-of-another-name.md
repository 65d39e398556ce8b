# Expiry trusted a copy that was made under another name

Found by reading, as a sibling of upgrade-1.

## How it showed
A table with rows was attached under a root that a subscription had copied, with `publish_via_partition_root`. Nothing sends those rows, and they expired.
So did the rows that were written after that option was switched, or the table renamed, though a subscriber skips a name that it has not copied.

## Cause
A subscription's record has OIDs, and a table counted as copied if it or its root was there.

## Fix
A change of schema pauses each table that its subscriptions are now sent under another name (`expiry/sending.rs`). An empty table that is attached needs no copy, and is not paused.

The first fix paused only the partitions that there were. Seed 8 of `no_row_is_ever_in_neither_database` then lost a later partition's row, so the root is paused too.
Resuming one partition likewise left its root counted as copied, and no longer does.

## Tests
`a_table_that_is_sent_under_another_name_waits_for_its_copy`, and `a_new_partition_waits_if_its_root_has_not_been_copied`.

## A second round
A tester of the fixes found ten more routes that lost rows (answers-1 to answers-3), and one that never expired (answers-5). Four came from that day's fixes:
a root's copy had come to count for its partitions' own names, and a root that was given up held partitions that had been copied.

Both a change of schema and a subscription's change of publications now compare one thing: the name, row filters and operations by which that subscription is sent the table.
A change of schema compares with the start of its transaction, over all of the subscription's publications. Rows that are attached get a pause that no copy ends.
A publication that is made again keeps its pause if a stream had followed its rename.

The tests are `a_copy_holds_only_while_the_same_rows_are_sent_in_the_same_way`, `a_renamed_publication_that_is_made_again_pauses_its_tables`
and `partitions_expire_once_a_subscription_that_had_their_root_has_copied_them`.

What this left is in [the next round](expiry-deletes-what-was-written-while-unpublished.md).

## Cost
Renaming an expiring table on both sides needs a resume, since no copy follows. So does changing a subscribed table's row filter, or whether its inserts or updates are published.
Attaching one reads a row of it.
