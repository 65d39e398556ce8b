# A standby that catches up passes its memory limit

## How it showed

A tester of the archive, archive-6: 611 MiB under a limit of 384.

## Cause

A step was 16 segments of each node, whatever their size.

## Fix

A step whose records pass a sixteenth of the limit is read again, up to the mean clock of those that it had.

## Tests and cost

`a_node_that_catches_up_stays_within_its_memory_limit`. Such a step fetches some segments more than once.
