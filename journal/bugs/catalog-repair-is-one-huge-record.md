# A repair of the catalog wrote all of it again

## How it showed
After an operator had accepted the loss of any partition, every reference table was copied, sent and logged in one turn, however large.

## Cause
The repair cleared the system partition's copy of the catalog and stored the chosen version whole, though that copy is nearly always the chosen version.

## Fix
It compares the two, a piece in each turn, and writes only what differs.
If that is over 4 MiB, as when the system partition itself has lost its rows, it logs a whole new copy in pieces, into a shadow space as a split does. The commit swaps that in, in the same record as the pointer.

## Test
`a_repair_of_the_catalog_writes_only_what_the_system_partition_lacks` and `a_repair_of_the_system_partitions_own_catalog_is_written_in_small_records`, in `transaction/src/tests`. Both fail without the fix.

## Cost
During a big repair the system partition holds both copies, and cannot be split. One that is cut short leaves its pieces until the next big repair or split.
