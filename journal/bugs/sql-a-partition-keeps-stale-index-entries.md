# A write by way of the parent left stale index entries behind

## How it showed

A partition had an index on `(zone, expression)` with [answers of 0.2](sql-an-old-index-misses-rows.md). After an `UPDATE` or `DELETE` of the parent, a query by `zone`
returned a row twice, or one of another zone. With a unique index the write failed with `55000`.

## Cause

The write worked out the old row's hidden columns, and so removed an entry that was not there. The index is still read by its leading columns.

## Fix

For a partition with an outdated definition, the write reads the stored values.

A node of 0.2 does the same to rows that this release has written. So no plan reads such an index at all, and an upsert compares the row
that an entry leads to: it used to update that row, or skip its own. A row may also take back an entry that it has left, which gave `23505`
even in an index that is not unique. A foreign key's check reads the parent's row too, since it used to admit an orphan. This goes for every table, since a partition may have been detached.
At first a reference table's index then got no new entries, since the catalog ignored that kind of write. `a_reference_tables_outdated_index_is_kept_up` shows it.
A key that named the partition itself still admitted orphans, since a participant checked it. Such a write now stays at the coordinator. And a deferred key
failed at once on such an entry, though its parent was still to come. `an_entry_left_behind_is_no_parent_for_a_participant_or_a_deferred_key` shows both.

Such an entry of a unique index also refused another row with `23505`. Now a write that meets one reads the row behind it, and takes the key if that row
no longer has it. `an_entry_left_behind_does_not_take_a_unique_key` shows that. It costs a true duplicate two more reads.

Still open, until `cluster finalize`: a statement that 0.2 runs reads such entries. The case is `an-old-node-leaves-an-index-entry`. No later release can prevent that:
0.2's binary both leaves the entry and reads it, and may run on every node again after a roll back. To file rows under 0.2's answers would take its regular expressions,
with the wrong answers that were the bug, in generated columns too. The rebuild reports any orphan that 0.2 has admitted.
In 2,500 random writes by way of two nodes, one of each release, the newer gave 1,785 wrong answers before this and none after. The older still gave some.

## Test

`a_write_by_way_of_the_parent_removes_stale_entries` and `an_entry_that_the_previous_release_left_behind_leads_to_no_row` and `…_is_no_parent`, in `upgrade`.

## Cost

Until the rebuild, one more read for each row that is updated or deleted by way of the parent of such a partition.
A query scans and locks the table where it would have read such an index by its leading columns, or by an outdated generated column.
A check of a foreign key to such an index makes two more reads, and holds a shared lock on the parent's row. The child's write is not sent whole to its partition.
