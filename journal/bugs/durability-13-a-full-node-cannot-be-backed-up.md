# A full node could not be backed up

## How it showed

Once a node refused inserts, `backup` failed with 53200.

## Cause

It asked for a partition's whole part of a table as one result.

## Fix

After that error it reads pages of about 2 MiB from the same snapshot, by ranges of the first column of the key
(`TABLESAMPLE keyed_partition`). Among rows that share that, the partition applies `OFFSET` and `LIMIT` itself.

## Test

`a_node_that_is_full_can_be_backed_up`, in `backup`. It failed without the fix.

## Cost

None for a node with room. On a full one the time grows with the square of the number of rows that share the first column of their key.
Not measured.
