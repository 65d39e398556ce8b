# A block took a round trip for each listed row of a reference table

## How it showed

[TPC-C](../busy-tenants.md) gained nothing from making `item` a reference table. Its `SELECT … WHERE i_id IN (…)` of ten items then took 7 ms, where it had taken 1.6 from ten partitions.

## Cause

A scan locks its keys one at a time. That is free in a partition, but a block's gateway has only the table's rows, and asks a partition for each lock.

## Fix

There a plain read asks for 64 keys or ranges at once (`read_references`). All at once would lock the whole range between them, and hold up writers of other rows.
`FOR UPDATE` and `FOR SHARE` still go one by one, since under a `LIMIT` they must lock no further row.

## Test

`a_block_locks_listed_rows_of_a_reference_table_together` counts round trips: seven keys took seven. Two tests in `reference_locks.rs` hold what is locked, and what is read.

## Cost

A read that stops early may have locked up to 63 more of the keys that it lists.

With a reference table, TPC-C did 7,836 and 7,916 tx/s, just after 7,332 without one. Before the fix, and with a plain build, that was 6,564 against about 6,500.
