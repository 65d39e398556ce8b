# An original's position skipped a restored cluster's deletes

Found by a tester of the fixes, again-1.

## How it showed
A consumer came to an inherited slot with a later position from the original. It was refused if that would skip an insert, but not for a delete, a truncation or a dropped partition's rows.
Nor was it refused at all once anybody had claimed the slot, if only by a start that failed or a `pg_replication_slot_advance` that moved nothing.

## Cause
The check had a search of its own, for entries that write a row of a table that still exists. Its mark was the slot's holder, which each claim replaced.

## Fix
The check runs the consumer's own stream over the span, and refuses if that sends anything. `pg_replication_slot_advance` is checked too, unless it is given the session's last `pg_current_wal_lsn()`.
The mark stays until a stream sends a change. The first try kept it until one was acknowledged, and so refused a consumer that came back with a position of this cluster.

## Test
`a_position_of_the_original_skips_no_kind_of_change_whoever_has_used_the_slot`.

## Cost
Whoever is first sent a change counts as the slot's consumer, so a second one is not checked.
An emitted message in the span refuses a consumer that takes none.
