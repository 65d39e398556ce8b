# A move among long blocks took many times as long as they did

## How it showed

In seed 100000060458, at 47a7634, the cluster had not finished its moves after 60 s. Blocks on a few crowded rows, beside changes of schema,
were taking up to 13 s each.

## Cause

A move closes its partition to new blocks for 250 ms, then yields to all that are there, and next time closes it for twice as long. Each
yield lasts as long as a block does. So it took six rounds to reach a closure of 8 s, and the five before held up clients for nothing.

## Fix

The first two closures are as before. From the third on, one lasts at least as long as the round before it did, up to 10 s, and doubles
from there. The seed's moves now end within 40 s.

## Test

`a_move_gets_its_turn_among_blocks_that_always_overlap_and_ends_none`, in `transaction/src/tests/moves.rs`, allowed 120 s. It now allows
four times a block's length and 5 s, and fails without the fix.

## Cost

Where four long blocks overlap one after another in a moving partition, new blocks there can wait until the fourth ends, for up to 10 s.
That was 1 s at this try, and more at later ones. Whole transactions do not wait. No format changed.

## What is left

A move still takes about four times as long as the blocks that always overlap in its partition, and longer if those take over 10 s.
