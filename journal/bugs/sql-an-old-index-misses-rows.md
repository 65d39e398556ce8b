# An index that 0.2 built on a regular expression missed rows

## How it showed

After an upgrade, a query by an index on `regexp_match` found no row where a scan found one. A unique index admitted a duplicate, and a
generated column kept its old value. With such a partition key a query missed rows, a `DELETE` left them and an `UPDATE` doubled them.

## Cause

The index and its hidden column hold the answers of 0.2, [since corrected](sql-regular-expressions-match-as-in-perl.md). A partitioned
table's write worked out from an old row's key which partition had it.

## Fix

From cluster version 3 on, a definition that makes a corrected call is marked when it is made. Without the mark it is *outdated*:

- No plan takes its stored value for the expression, or prunes by it. A write looks for its old rows in every partition.
- A write that adds to a unique or exclusion index looks in the table for stale rows that bear on it, and fails if it finds one.
- A backup does not save its values, and saves partitions by way of their parent, so a restore works them out anew.
- `REINDEX` rewrites the table or checks its partitions, and marks it. `cluster finalize` has that done in every database.

At first every regular expression and JSON path counted as corrected, so ordinary indexes went unread during an upgrade. Now plain ones
do not. Of 12,000 random patterns 4,600 were plain, and the two releases agreed on all of those that this one accepts.

Refusing all writes would stop tables whose answers have not changed, which are nearly all. Mending stale rows during a write would
change rows that its statement has read already.

Still open, until `cluster finalize`: a statement that a node of 0.2 runs can admit a duplicate of what a newer node has written. A node reads a table of over 10,000
rows only once for each schema, so it misses a stale row that 0.2 writes later, or that the reading transaction had removed and then put back.
The rebuild finds such duplicates. It moves no row between partitions, which would fire triggers.

## Test

In `upgrade`: `an_index_with_the_previous_releases_matches_is_not_read`, `an_index_with_the_previous_releases_matches_admits_no_duplicate`,
`rows_that_the_previous_release_misplaced_are_found_and_moved`, `a_backup_saves_no_value_that_could_not_be_rebuilt` and
`indexes_on_ordinary_patterns_are_read_throughout_an_upgrade`; and `the_previous_release_can_send_writes_of_an_outdated_index`. `plans.txt` has a new index.

## Cost

Only for a table with an outdated definition. Until `cluster finalize` its queries scan and lock it, even if its answers were right. So does
each write that adds to such a unique index, or the first on each node if the table is large. Finalizing holds up its users for a
rewrite, which the change feed does not show. `Binding` has a new variant, and the admin interface a new order.
