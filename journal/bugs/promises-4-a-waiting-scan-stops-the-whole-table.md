# A change that waited for an idle transaction stopped the whole table

## How it showed
Behind a transaction that idled on one wallet came `ADD CHECK`, `CREATE INDEX` or `CREATE TABLE AS`. Payments on all other wallets waited until it ended.

## Cause
The scan kept its locks in the other partitions while it waited in one.

## Fix
A scan of every partition first takes its locks as a change of the catalog does, and gives them back while it waits for a straggler. A statement that scans several tables, or partitions of one, first waits for their writers with nothing held. A change of schema that reads rows first lets those go that its commit, or its check of parents, would wait for.

## Test
`a_scan_that_waits_for_an_idle_row_holds_up_no_other` and `a_change_that_waits_for_an_idle_reader_or_parent_holds_up_no_other_row`, in `engine`. Both failed without the fix.

## Cost
One more round trip to every partition for each such scan that takes locks, and two for a change of schema or a statement with several. Not measured. A scan through an index [was fixed later](schema-an-index-scan-holds-up-other-rows.md). Tables that were scanned by an earlier statement are still held while it waits; so is a table whose idle reader came after the scan began.
