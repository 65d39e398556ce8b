# A block was aborted for a row that only a view had hidden

Found by a tester of the fixes, in the third tests of 0.7. It was never released.

## How it showed

A block read a table with no policy through a `security_barrier` view, and another waited for a row that the view left out. The block got `40001`, "held up hidden rows", if any other table had row security.

## Cause

`note_screen` in `sql/src/execute/read/screens.rs` took all of a scan's guards for policies. Such a view's conditions are guards too.

## Fix

A table is in full view unless it has row security, or is a partition of one that has.

A block still gets that error for a row that its `ON CONFLICT DO NOTHING` met, if an earlier read under another tenant could not see it. An upsert notes no screen.
Counting the table as in full view would let any upsert hold up hidden rows, so that is left among the known issues.

## Test

`a_block_keeps_what_only_a_views_condition_has_hidden`.

## Cost

None.
