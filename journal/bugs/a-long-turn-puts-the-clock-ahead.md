# A promotion lacks a commit from before the time that it shows

Found by a tester of storage, as a lead, in 0.6.

## How it showed

In 3 of 120 promotions, a commit that had been acknowledged 0.3 to 2.3 ms before the time shown was missing.

## Cause

A shard read the time of day after a turn, and paired it with the monotonic time from before the turn. So its timestamps were ahead by that turn's length, or by any pause in it.

## Fix

It subtracts the time since the turn began, which it reads last. So it can err only on the early side.

## Tests and cost

`a_long_turn_does_not_put_the_time_of_day_ahead`, a unit test. The lead is too short to show through SQL at will. It costs nothing.

Whether this also caused the refused times after most nodes have frozen is not known.
