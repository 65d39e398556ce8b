# One acknowledged `UPDATE` could put a partition out of service for good

## How it showed

`UPDATE t SET n = n + 1` of 120 rows of 1 MB was acknowledged at once. Its partition then built one record with every row in it, went to
several times its memory limit and was failed over, and so did each later primary.

## Cause

Additions cannot go into slices, since others add meanwhile, and nothing limited how many a branch made.

## Fix

A branch is charged for each claim and for the row that it adds to. Past a megabyte it is refused more, so it takes exclusive locks and
writes whole rows, which are sliced. A published row that is added to and then replaced was kept out of the slices too; its events now carry
what it was, and it is sliced.

## Test

`additions_to_wide_rows_are_not_applied_in_one_record` and `rows_that_replace_published_additions_go_into_slices`, in
`transaction/src/tests`. Both fail without the fix.

## Cost

After its first megabyte of additions in a partition (some thousands of narrow rows), a transaction no longer shares rows with others that
add to them. No format changed.
