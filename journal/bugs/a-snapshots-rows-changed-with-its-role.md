# A snapshot gave two sums for one table

Found by a reviewer of the code, review-2 of 0.6.

## How it showed

One read-only block summed 200 and then 100, after its role had lost a membership.

## Cause

A snapshot takes the latest roles, so that a revocation binds it. Since row security, roles also choose rows.

## Fix

A statement gets `40001` unless `Schema::polices_as` holds between the snapshot's own roles and the latest. A view or a definer's routine that has another owner counts as superseded.

## Test

`access::policies::a_snapshot_never_shows_a_table_under_two_choices_of_policies`.

## Cost

A snapshot with row security keeps a second copy of its schema once rights have changed.
