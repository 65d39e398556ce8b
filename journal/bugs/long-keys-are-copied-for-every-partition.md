# A long key was copied for every partition

## How it showed
`BEGIN; SELECT * FROM t WHERE id > repeat('x', 2000000) AND …` on an empty table aborted a node that could have 4 GB. Sixty keys of 50 kB, inserted into a reference table, took a node of 200 MiB to 1,393 and failed over 428 partitions. A long bound on an index took it to 526.

## Cause
A scan of a range and a write to a reference table lock in every partition. The request was copied for each, within one turn and with no look at the budget, and each lock table kept its copy. A read of an index made its copies before it was next checked.

## Fix
The ends of a locked range are rounded outwards to 256 bytes (`Target::range`), and a longer key of a reference table is locked as such a range. A read of an index asks the budget before it copies its bounds.

## Test
`a_long_key_is_not_copied_for_every_partition`, in `budget`, fails without the fix. `a_range_with_long_ends_is_locked_by_short_ones_that_cover_it`, in `transaction/src/tests`, checks the rounding.

## Cost
Transactions can wait for each other over keys that differ only after 256 bytes.
