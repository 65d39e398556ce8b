# A cast or a plain UPDATE grew without bound

## How it showed
A cast to `char(10485760)[]` headed for 10 GB and ignored its timeout. As an expiry expression it filled every node, again after each restart. An `UPDATE` of 100,000 rows to a 30 kB literal took 1.2 GB under a limit of 400 MiB (security-8).

## Cause
The allocator counts steps, but a checkpoint is taken only where code calls `step`. The loops that write rows, the encoders of rows and keys, and the mapping of arrays called none.

## Fix
The steps are counted in what all those paths share: `breathe!`, `row::push`, `key::encode`, the decoding and mapping of arrays, padding, and the comparisons that were not charged. Expiry runs through the same code.

## Test
`casts_and_writes_are_charged_as_they_grow`, in `budget`. Without the fix the node reached 839 MiB of its 256.

## Cost
An addition to a thread-local counter for each row and each long value. Not measured.
