# A repair of the catalog wrote all of it again

## How it showed
After an operator had accepted the loss of any partition, every reference table was copied, sent and logged in one turn, however large.

## Cause
The repair cleared the system partition's copy of the catalog and stored the chosen version whole, though that copy is nearly always the chosen version.

## Fix
It compares the two, a piece in each turn, and writes only what differs.

## Test
`a_repair_of_the_catalog_writes_only_what_the_system_partition_lacks`, in `transaction/src/tests`. It fails without the fix.

## Cost
None. If it is the system partition that has lost its rows, all that it lacks is still one record, since its copy must change together with its pointer.
`a_repair_of_the_system_partitions_own_catalog_is_written_in_small_records` shows that, and is expected to fail.
