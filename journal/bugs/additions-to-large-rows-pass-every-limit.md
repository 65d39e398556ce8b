# Additions to large rows pass the limits of the feed and of the archive

Found by the author of the fix for stress-2 of 0.6, with a mix of large rows, a slot that nobody read, and disks of 400 MiB.

## How it showed
Twenty clients added to a number in rows of 2 MB. Beside the slot, nodes whose feed was limited to 16 MiB came to hold 270 MiB, filled their disks, and did not come back.
Without the slot, they dropped records for an archive whose store was well.

## Cause
An addition is a few bytes until it commits. It is then logged with its whole row, and filed in the feed with it too. Both limits went by the few bytes, and took it for a payment.

## Fix
Both count the rows that its claims have weighed, as the room for commits already did.

## Test
`additions_to_a_large_row_beside_a_slot_that_nobody_reads` and `additions_to_a_large_row_wait_as_bulk_writes_do`.

## Cost
Such writers wait, as other bulk writers do. Beside a slot that is far behind, payments that add to a row use up their own allowance sooner, since it now counts their rows.
