# A failed `CREATE UNIQUE INDEX` stayed, half built

## How it showed
It was refused with 55P03, or its node was killed, and the index remained. Sent again with `IF NOT EXISTS` it succeeded, and duplicates were then accepted.

## Cause
The index was dropped once, under the session's own timeouts, by a statement that waits for all who use the table. Nothing else owned it.

## Fix
Dropping an unfinished index waits for nobody who uses its table, and ignores the session's limits. The schema names each one's builder, and the primary of the system partition drops those whose builders are gone. A `CREATE INDEX` of the same name waits for the outcome.

## Test
`a_failed_index_is_dropped_without_waiting_for_those_who_use_its_table`, in `engine`, and `an_index_whose_statement_is_ended_or_whose_node_dies_does_not_stay`, in `schema_changes`. Both failed without the fix.

## Cost
A new kind of row in the catalog, from cluster version 3; until then the index of a node that dies stays. The entries of transactions that were open when it was dropped were [never freed](schema-a-failed-index-leaks-entries.md). A builder whose node is silent for about three seconds loses its index, and its statement fails.
