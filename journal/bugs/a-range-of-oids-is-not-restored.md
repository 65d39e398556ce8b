# The rows of a table that is partitioned by OIDs could not be restored

## How it showed
0.2 let a table be partitioned by a range of `regclass`, or a list of `regtype`. A key such as `(r::int8)` can still be made. `backup` said that such rows could not be loaded.

## Cause
The rows were saved as names, and most bounds as numbers. A restore gives the objects other numbers, in another order.

## Fix
Every such bound is saved as a name. If there is such a range, relations, types and routines are made again in the order of their OIDs.
The rows are saved and loaded through the partitioned table, so each goes where its new number belongs.
A bound that names nothing stays a number, so a row can still fall in a gap. So the restore adds a default partition, `shardline_strays_1`, wherever such a table has none. It keeps and names those that get rows.

## Test
Four cases of `awkward_schemas_come_back_with_the_same_answers`, in `backup`.

## Cost
Such a table is read whole, or in pages, and not a partition at a time. Under a hash or a bare number, its rows may come back in other leaves. A default partition that is kept takes rows that the table used to refuse.

## What is left
A hash can have no default partition, so a row whose new remainder is missing [goes into a plain table](a-hash-of-oids-loses-rows.md). To add them all could take two billion partitions.
To load a row into its old leaf regardless would hide it from lookups and from its unique keys. To keep the OIDs would need them to be free in the new cluster, which has the restore's own objects.

## No new ones
Since none of that can be mended, a new partition key that reads such a column in any way now gets `0A000`, also through an array, a domain or a function. A restore may still make one, and `cluster finalize` names those that exist.
A case in `awkward.sql`, and `finalizing_names_the_partitioned_tables_that_could_not_be_made_now`, fail without this. The cost is that PostgreSQL accepts such a key; store the name as `text` instead.
