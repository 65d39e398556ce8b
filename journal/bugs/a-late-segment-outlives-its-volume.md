# A late segment outlived its volume

Found by a tester of the archive, as a lead beside vault-1.

## How it showed
With `--keep 15s` and writes up to 25 s late, `restore` without `--as-of` failed for good on a missing manifest.

## Cause
A segment arrived after its volume had been pruned, and passed for a volume whose manifest is lost.

## Fix
Segments without a manifest are no flaw if their clocks are below the floor, since they can hide no later instant. Pruning deletes them once the floor can be restored without them.

## Test
`pieces_that_arrive_after_their_volume_was_pruned_do_no_harm`.

## Cost
One more read for each volume that lacks its manifest.
