# A full node could not be backed up

## How it showed

Once a node refused inserts, `backup` failed with 53200.

## Cause

It asked for a partition's whole part of a table as one result.

## Fix

After that error it reads pages of about 2 MiB from the same snapshot. The partition applies `OFFSET` and `LIMIT` itself.

## Test

`a_node_that_is_full_can_be_backed_up`, in `backup`. It failed without the fix.

## Cost

None for a node with room. On a full one each page skips the rows before it, so the time grows with the square of a partition's size. Not
measured.
