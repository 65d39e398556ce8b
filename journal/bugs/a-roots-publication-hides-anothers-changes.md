# A root's publication hid what another published

Found by a tester of clients and connectors, wires-2. 0.4 has it too.

## How it showed
A subscription named two publications of a partitioned table: one for all tables, and one with `publish_via_partition_root` and `publish = 'update'`.
It got none of 100 inserts, which then expired. From PostgreSQL it gets them all.

## Cause
The decoder left out each publication that goes by a lower table, with its operations. PostgreSQL takes the name, columns and filters from the highest, but the operations from all.

## Fix
An operation that only a lower publication has is sent under the root's name, with no filter, as in PostgreSQL. Expiry's deletes stay out if the root's publications all have `publish_expiry = false`.
Expiry goes by the same rule when it asks whether a table is sent in another way.

## Test
`a_roots_publication_hides_no_operation_that_a_partitions_has`.

## Cost
Such a subscriber now gets those operations, deletes included. A share that is read beside such a publication fetches all of the table's changes.
