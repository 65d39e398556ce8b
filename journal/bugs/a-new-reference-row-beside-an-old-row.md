# A block showed a new reference row beside an old row

## How it showed

By reading [the rule that confirms earlier partitions only for new rows](../confirming-blocks.md). No release had it.
A block reads a row, and loses that lock in a failover. Another transaction writes the row and a reference row. The block's next statement, which was under way, shows the new reference row.
Its commit would have failed if it had written, but one that only read was never told.

## Cause

A read's age is that of the last record which wrote its key. A reference row is in the catalog, and its commit writes only the catalog's pointer. So it always seemed old.
The gateway treats a new catalog as a new row, but knows only of the one that the step began with.

## Fix

If the partition's catalog is later than the step's, the step has also seen the record that wrote the pointer (`Primary::last_seen_by`).
Noting that at each read of a reference row would be more exact, but payments would pay for it, and there are three ways to read one.

## Test

`a_new_reference_row_is_not_shown_beside_a_row_whose_lock_was_lost`. The mutant is `new-reference-rows`.

## Cost

A step that overlaps a change of the catalog confirms its block's other partitions, as the next step would have anyway.
