# Slow reports made each look-up by a local index wait 0.8 s

Found by a tester of the core, ledger-2. It came with the queue of reports, and 0.4 does not have it.

## How it showed
Beside eight slow reports, a look-up in a table of 100 rows took 0.805 s each time, and not 0.003.

## Cause
Any read of all partitions counts as a report, and beside so many one is admitted every 0.8 s. A place that was left while nobody waited was lost.

## Fix
The next to come has that place (`snapshot/admission.rs`).

## Test
`quick_reads_share_one_place_beside_slow_reports` was seen to fail.

## Cost
None. If another slow report takes the place, one look-up still waits up to 0.8 s for the next.
