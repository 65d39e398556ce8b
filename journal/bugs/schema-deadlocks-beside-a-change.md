# Blocks that shared no row got `40P01` beside a change of their table

## How it showed
Six sessions wrote rows of their own in blocks, while an index on their table was created and dropped. Some blocks were aborted as the victims of deadlocks (promise 54). Any change of the table, and any statement that locks all of it, could do the same.

## Cause
The change held the table in some partitions while it waited for a block in another. That block then asked for a row in one of the former. The change would have given its locks back after a while, but the detector came first, and picked the younger.

## Fix
A wait for locks under which nothing has been read *gives way*: it is the victim before any transaction whose client would notice, and only gives those locks back. To give them back and try again would starve it among blocks that always overlap. So it puts barriers in their place, which hold up younger transactions. A block that its probes find it waiting for passes them; a whole transaction is run again, as before. It locks again when those have gone (`txn/everywhere.rs`). Barriers last no longer than the locks would have.

Two more deadlocks came from reading under a shared lock, beside a block that had read a row and then wrote it. Outside a block, a change that reads rows now locks its tables and their indexes exclusively from the start. A batch of an index's backfill does so for its rows once it has twice been a victim.

## Test
`blocks_that_share_no_row_are_no_victims_of_a_change_and_do_not_starve_it`, in `engine`. It failed without the fix.

## Cost
Three new ops and a message from cluster version 3; until then such a deadlock has a victim. A change that meets one takes three more round trips. A real deadlock with it is found two round trips later. Reads under locks wait for a change that checks or rewrites their table, as in PostgreSQL; snapshots do not.

## What did not work
At first the wait at the barriers sent no probes. A real deadlock, through a lock that the change had taken earlier, then lasted until the barriers timed out, and writers of a reference table starved a report.

Barriers that held up only the transactions that began later let every retried victim back in. In the simulator a change then took 0.6 s, or never ended.
