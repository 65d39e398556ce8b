# `CHECKPOINT` filled a nearly full node

## How it showed

Found by a tester of tenants, tenants-8 of 0.7. A node of 300 MiB went from 267 to 290 MB as a dropped column was cleared, and small inserts got `53200`.

## Cause

Up to eight batches of 1 MiB were under way, whatever the node's room. A commit takes up to ten times its size.

## Fix

A batch is sized so that all of them together take half of what the node has left before it is full.

| From 266 MB, on a debug build | The rise |
|---|---|
| Before, with 4 partitions | 24 MB |
| Now | 14 MB |
| Now, with 64 partitions | 4 MB |
| Now, with 4 partitions and no checkpoint of the log | 4 MB |

**What stays open:** a checkpoint of the log keeps the old rows of the partition that it is writing, as under any bulk update. That matters where a partition is a large part of the memory.
To rest meanwhile would not help, since other writes set a checkpoint's pace.

## Test

`budget::full::clearing_a_dropped_column_does_not_fill_a_nearly_full_node`.

## Cost

On a nearly full node the clearing takes more and smaller transactions.
