# A block committed under rules of row security that had ended

Found by a reviewer of the code, review-1 of 0.6.

## How it showed

A tenant's block counted 2 rows, lost a membership, counted 1, and committed its update of the hidden row.

## Cause

A block's validation compared grants, views, routines and types. It knew nothing of which policies apply to a role.

## Fix

For each role and table that it has gone by, `Schema::polices_as` must hold. Owners and `ENABLE ROW LEVEL SECURITY` are part of a table's definition. A block that writes and then becomes read-only noted no rights at all, and now does. See [the one rule](../recording-reads-of-the-schema.md).

## Test

`sql/tests/engine/serial_order.rs`: `a_block_fails_once_other_policies_apply_to_it`.

## Cost

A new owner of a table fails the blocks that have used it.
