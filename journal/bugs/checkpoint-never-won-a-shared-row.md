# `CHECKPOINT` never won a row that blocks share

## How it showed

Found by a tester of tenants, tenants-1, at 11d23d3b. Blocks of 0.2 s added to one row of a table that had lost a column. `CHECKPOINT` failed with `55000` after 30 s, at every try.

## Cause

[Clearing a dropped column](checkpoint-kept-dropped-columns.md) waited 50 ms for the row. New blocks took its escrow lock between the tries, so it always had a holder.

## Fix

The wait doubles with each failed try, up to 6.4 s. New blocks queue behind it, and the old ones end.

## Test

`encryption::erasure::a_row_is_cleared_though_blocks_that_add_to_it_always_overlap`. It fails at bc2913bd.

## Cost

That row's writers can wait for about as long as the blocks before them last. Blocks that always overlap and each last for seconds can still make `CHECKPOINT` fail.

## The first fix won only by luck
That test then failed once in CI. A waiter holds up newcomers for a few milliseconds at first, and for twice as long in each of their generations. Every try began that anew, and 0.8 s spanned too few.
The clearing took 12 to 22 s in eight runs, where 30 are allowed. A try may now last 6.4 s, and it took 5.5 s in each of six runs.
