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

The rest was a checkpoint of the log, which kept the old rows of the partition that it is writing, as under any bulk update. That matters where a partition is a large part of the memory.
To rest meanwhile would not help, since other writes set a checkpoint's pace. So:

- An image of a partition lets go of the rows that it has given out, a mebibyte at a time. Copies to other nodes and the archive's bases gain that too.
- A checkpoint hurries once others have written a quarter of the node's room since it pinned its rows.

With 4 partitions the rise was then 5 MB on a debug build, and no insert was refused. The two were not measured apart.

## Test

`budget::full::clearing_a_dropped_column_does_not_fill_a_nearly_full_node`, `rows_are_let_go_once_they_have_been_given_out` and `a_checkpoint_hurries_if_the_rows_that_it_pins_could_fill_the_node`.

## Cost

On a nearly full node the clearing takes more and smaller transactions, and more commits wait behind a checkpoint's 128 kB. An image looks at each row's size twice, which was not timed.
