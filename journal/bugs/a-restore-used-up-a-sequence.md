# A restore used up a sequence that starts near its end

Found by a tester of the fixes of 0.7. No release had it.

## How it showed
A sequence with `START 6011000000000000`, a `MAXVALUE` ten million above and no `MINVALUE` had given one number. After a restore, `nextval` got `2200H`.

## Cause
A restore or a promotion skips at most 1/128 of a sequence's range, which was counted from `MINVALUE`.

## Fix
It is counted from the sequence's start, or its last `setval`.

## Test
`archive::a_restore_does_not_use_up_a_sequence_that_starts_near_its_end`.
