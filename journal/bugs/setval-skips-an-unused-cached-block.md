# `setval` skipped the unused rest of a cached block

## How it showed
With `CACHE 20` and no other session, the number after `setval(s, nextval(s), false)` was 21, not 1. So it was after `setval(s, greatest(max(id), nextval(s)))`.
If the block reached past `MAXVALUE`, the sequence was used up (`2200H`).
And where dynamic SQL made the call, the earlier fix did not apply: beside inserts, 2 to 11 numbers were given twice in four seconds.

## Cause
[An earlier fix](setval-goes-back-into-a-cached-block.md) counted the whole block as drawn, since others could draw from it until the commit.

## Fix
The block is given up, so what has been drawn from it is known. Only that is skipped, whichever statement drew the number.

## Test
`a_setval_skips_only_what_others_have_drawn_from_a_cached_block` and `a_setval_in_dynamic_sql_gives_up_a_cached_block_too`, in `engine`.
Both were seen to fail without the fix, the first with `2200H`. So was the earlier fix's test, which this one changed.

## Cost
See the earlier fix.
