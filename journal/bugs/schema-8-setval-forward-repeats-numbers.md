# `setval` forward repeated numbers

## How it showed
After `setval(s, nextval(s) + 10)`, committed transactions were given 12 to 31 twice. And numbers that followed a `setval` were given again if its transaction was rolled back.

## Cause
`setval`, `RESTART` and `TRUNCATE … RESTART IDENTITY` took a new counter and left the old one open. A rollback brought the old one back where it had been.

## Fix
Every change that replaces a counter closes the old one, in one place. After a `setval`, the counters that a rollback could bring back are moved past its value and its numbers before those are shown without a commit. A job that skips ahead of its own last number does not go back over what others have drawn since.

## Test
`nobody_draws_from_a_counter_that_is_being_replaced` and `numbers_that_follow_a_setval_are_not_given_again_when_it_is_rolled_back`, in `engine`. Both failed without the fix.

## Cost
`nextval` waits for an open transaction that has called `setval`, once its node has no block left. In such a transaction each statement that draws costs two more round trips. Not measured.
