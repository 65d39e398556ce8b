# A subscriber can never copy a big table

Found by a tester of clients, drivers-2.

## How it showed
A million narrow rows, on nodes of 512 MiB, gave `53200` at every try of the first copy.

## Cause
`COPY TO` and portals kept all of their rows in one reply.

## Fix
In a read-only block on a snapshot, a `COPY` that takes each row by itself is read in pages of about 1 MB (`cursor/pages.rs`). Each page is a step, and the connection keeps a key for each partition.

| Other option | Why not |
|---|---|
| A partition at a time | One can have gigabytes |
| Ranges of the first key column, as `shardline backup` does | One value can have most of the rows, and not every type makes a bound |
| Filter in the partitions | A plan has no bound on stored keys, so it needs a new format |

So a filter runs on the coordinator. That would slow a selective report, and only replication connections get pages with one.

## Tests
`a_big_table_is_copied_as_of_its_snapshot` and `a_subscriber_copies_a_big_table_through_its_row_filter`.

## Cost
Pages are not read ahead. Each counts as a statement in the statistics and the audit log.
A declared cursor, and a `COPY` outside a read-only block, are still kept whole. [Some portals are not](a-fetch-size-does-not-spare-a-big-table.md).
