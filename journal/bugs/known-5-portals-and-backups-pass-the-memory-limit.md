# Suspended portals and backup replicas passed the memory limit

## How it showed
63 connections with a suspended portal each took a node of 128 MiB to 385 MB. Inserts into partitions that all had their backup on one node took it to 450 MB of 200.

## Cause
A portal's rows were charged but never refused, and a full node lent its working memory on top of whatever connections had kept. Only a primary's own memory was asked before a write. From reading: updates that lengthen rows, and writes to reference tables, asked nobody.

## Fix
A statement that would leave rows in a portal fails if there is no room for more, and what connections keep does not raise the base of the working memory. A node at its limit tells the primaries of its backup replicas, which refuse for it. An update that lengthens a row by over 64 bytes counts as adding data, and so does the growth of a reference table. Slighter growth is allowed up to 16 MiB in all.

## Test
`suspended_portals_cannot_fill_a_node_one_connection_at_a_time` and `a_backup_at_its_limit_has_its_primaries_refuse_rows`, in `budget`, fail without the fix. `a_node_short_of_memory_lets_rows_change_but_not_grow`, in `engine`, was not run without it.

## Cost
A new message, `MemoryShort`, since cluster version 3. A full node now stops inserts into the partitions that it backs up as well as those that it leads. Moves to a full node were [fixed later](replicas-move-to-a-full-node.md).
